"""The tasks of a step and of its timesteps.

In reading order:

    A step      start, staging, simulation, second_try
    A timestep  timestep, layout, rows, halo, anchors, neighbour_lists
"""
