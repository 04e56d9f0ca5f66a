# `temp/rescale` left out the atoms of `fix move`

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as 267 K in place of 348 K.
- **Cause.** Only the trial guarded this, and within the window the thermostat did nothing.
- **Fix.** Rules on the combinations of fixes keep such a script on one node, as they do `fix move` beside `deform`, and `nph` whose atoms are warmed after a `run 0`. The trial closes the window, and warms a crystal that only a random thermostat would.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
