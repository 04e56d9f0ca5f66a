# Restart files within a `minimize` between runs were not written

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a missing `state.150`.
- **Cause.** The LAMMPS between runs got no `restart`.
- **Fix.** Such a script stays on one node.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
