# A result that was taken after `run 0` came from before it

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a force of 0 on a released grip.
- **Cause.** The result became a formula of the previous run's end, and the trial skipped the `run 0`.
- **Fix.** After `run 0`, LAMMPS takes the results. A variable that must keep one for a later run keeps the script on one node.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
