"""The timestep: each node has a domain and each core a tile, where atoms stay between steps.

See docs/internals/timestep.md. In reading order:

    A step                      job, staging, simulation, pieces, cells, peers, roll
    Its timesteps               worker, legs, points, ballots, layout, rows
    Who holds which atoms       placement, tuning, stalls, cuts, space, division, domain, mail
    Who moves them              tile, tiling, tile_boxes, shifts, renewal, sorting, matching
    Forces                      anchors, pair_lists, cell_lists, chunks, rounds, sweep, halos
    Within and between nodes    crew, pages, post, tree, totals, sums
"""
