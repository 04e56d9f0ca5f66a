# A frame was lost when `run 0` followed `reset_timestep`

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a dump without its frame 0.
- **Cause.** Each dump was reopened with a delay up to the old timestep.
- **Fix.** Only a dump that has written is delayed, and one that goes on through both commands keeps the script on one node. So does a dump whose next frame, after `reset_timestep`, falls on the timestep of its last: LAMMPS writes none from then on.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`, and "a frame at run 0".
