"""The resident timestep: a node's cores share one domain, whose atoms stay there between steps.

See journal/md-resident.md. In reading order:

    From a run file to a gang   program
    A step and its timesteps    worker
    Who holds which atoms       placement, tuning, cuts, space, division, domain, mail, sorting
    Forces                      pair_lists, chunks, rounds, sweep, totals
    Within and between nodes    crew, post, tree
"""
