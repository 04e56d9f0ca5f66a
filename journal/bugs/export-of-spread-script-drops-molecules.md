# The export of a spread script lacked its molecule ids

- **Found by** a model tester of the clients.
- **It showed** as a data file without the grains' labels.
- **Cause.** `md` keeps neither those nor charges.
- **Fix.** A script that has either stays on one node.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
