# A gang began on too few nodes

- **Found by** an independent test of the new sizing of gangs, before any release.
- **It showed** twice on a quick network: with the controller 5 ms away, and with a ReaxFF script. Each run stayed on one node, where more were faster.
- **Cause.** The first size rested on two guesses: that the round trip to the leader is that between nodes, and that an unknown pair style is cheap.
- **Fix.** If the leader is far, a few nodes time a link to each other once a minute. A style that is not known to be cheap counts as costly.
- **Test.** `test_a_distant_leader_does_not_pass_for_a_slow_network` in `tests/simulation/test_gang_sizes.py`, and `test_a_style_that_is_not_known_to_be_cheap_counts_as_costly` in `tests/apps/lammps/test_lammps_gang.py`.
