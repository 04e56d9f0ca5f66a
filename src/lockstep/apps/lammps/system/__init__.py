"""Reads the box and the atoms out of a LAMMPS instance, and follows them through commands.

In reading order: atoms, per_atom, sample, changes, jumps, boxes, renumbering, newcomers,
whole_state, final_state.
"""
