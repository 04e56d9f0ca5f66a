"""The controller's decisions. Events go in, effects come out, and time is passed in.

In reading order:

    The whole                    controller, effects, election, leader
    Nodes                        roster, grants, settings
    A step, saved and published  coordinator, steps, entry, audience, keeping
    Who works and who holds      planner, placement, geometry, payoff, relief, holders
    After a loss                 inquiry, inventories, freshness, recovery, unheard, alone
                                 forks, mending, shortage, stalls
    Several runs                 docket, queueing, shares, crews
    Users                        desk, edits, statuses, accounts
    Why a run is slow            diagnosis, delays, breakdown, bottleneck
"""
