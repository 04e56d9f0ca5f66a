# The time was wrong after a `minimize` between runs

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as 0.4 ps in place of 0.2 ps.
- **Cause.** `reset_timestep` zeroes the time if it goes back, and for the translation it did not.
- **Fix.** The translation knows between which timesteps the minimisation ends. A `reset_timestep` in between keeps the script on one node, unless it gives the time.
- **Test.** `test_it_is_spread_and_right`, "the time after a later one", in `tests/apps/lammps/test_lammps_spread_rules.py`.
