# Killing a script's gzip failed its run

- **Found by** an independent test of faults.
- **It showed** as "`gzip -6` has failed", which got no second try.
- **Cause.** Each failure of the compressor counted as the script's.
- **Fix.** If SIGKILL or SIGTERM has ended it, its rank is killed too, so the step is tried again as after any kill.
- **Test.** `test_a_step_whose_gzip_is_killed_is_tried_again` in `tests/apps/lammps/test_lammps_written_files.py`.
