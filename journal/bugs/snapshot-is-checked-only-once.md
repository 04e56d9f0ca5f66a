# A script's snapshot was checked only in the first step of a run

- **Found by** a comparison of the manual with that of 0.7.0.
- **It showed** in a test that spoils a later snapshot, from which the run went on.
- **Cause.** 0.8.0 dropped the repeated check for speed.
- **Fix.** The check runs about every 100 timesteps again, and at most once in a step.
- **Test.** `test_a_late_snapshot_that_lacks_state_stops_the_run` in `tests/apps/lammps/test_lammps_step_values.py`.
- **Cost.** Two timesteps in 100 are computed twice, and the image is loaded once for each check.
