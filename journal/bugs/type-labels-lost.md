# Restart and data files lost their type labels

- **Found by** a model tester of LAMMPS scripts.
- **It showed** when a later script named a type by its label.
- **Cause.** The new LAMMPS got no `labelmap`.
- **Fix.** It gets the labels that the set-up has left, from whichever command. Data files with labels now spread too.
- **Test.** `test_it_is_spread_and_right`, "type labels", in `tests/apps/lammps/test_lammps_spread_rules.py`.
