"""A cluster on this machine, whose nodes stand in for machines.

In reading order:

    The cluster    local, local_data
    One run on it  run, background, prints
"""
