# A dump of `fix property/atom` had only zeros

- **Found by** a model tester of LAMMPS scripts.
- **It showed** in a column of grain numbers.
- **Cause.** The LAMMPS that writes a frame defined the fix anew, without its values.
- **Fix.** A script that needs a new LAMMPS while that fix is defined stays on one node.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
