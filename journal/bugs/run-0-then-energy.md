# An energy that was taken after `run 0` ignored `thermo_modify norm`

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a drift of -13,683 in place of -0.53.
- **Cause.** As with [the force](run-0-then-force.md).
- **Fix.** The same.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
