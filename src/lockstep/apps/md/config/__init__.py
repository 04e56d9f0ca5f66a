"""What a run file asks for.

In reading order:

    Its keys         settings, conditions, stages
    The first atoms  lattice, elements, first_shell
    The potential    potentials, split_check
"""
