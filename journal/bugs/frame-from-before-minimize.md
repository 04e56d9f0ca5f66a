# After `minimize` and `reset_timestep`, the first frame had the atoms from before

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a hot crystal in `frame.0`.
- **Cause.** The translation does not minimise between runs, so it did not know which frame was written last.
- **Fix.** A dump that goes on after such a `minimize` keeps the script on one node.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
