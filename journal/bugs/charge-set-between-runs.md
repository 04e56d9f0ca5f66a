# Charges that were set between runs were written as zero

- **Found by** a model tester of LAMMPS scripts.
- **It showed** in a data file.
- **Cause.** `md` keeps no charges, and only those of the set-up were looked for.
- **Fix.** After a run, `set` spreads only for types, positions, images and velocities.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
