# A large system stopped at its second run, where two thermostats overlap

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as "atom is in the groups of two thermostats", after the whole first run.
- **Cause.** Only the trial looked for such atoms. Blocks that were chosen at different times also counted as apart.
- **Fix.** Thermostats that may share an atom keep the script on one node. Shapes tell groups apart only until atoms move, and definitions only until a group changes.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
