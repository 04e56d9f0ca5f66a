"""The timestep: a node's cores share one domain, whose atoms stay there between steps.

See docs/internals/timestep.md. In reading order:

    A step                      job, staging, simulation, pieces, cells, peers
    Its timesteps               worker, points, layout, rows
    Who holds which atoms       placement, tuning, cuts, space, division, domain, mail, sorting
    Forces                      anchors, pair_lists, chunks, rounds, sweep, totals
    Within and between nodes    crew, post, tree
"""
