# A valid script with `fix ave/chunk` was refused

- **Found by** a comparison of random scripts with LAMMPS.
- **It showed** as `Two fix commands using same compute chunk/atom command in incompatible ways`, for a script with one such fix, if two runs began on timesteps at which it begins an average.
- **Cause.** The rehearsal skips the timesteps, so the fix never ended its average and kept its lock on the chunks. That error counted as a mistake of the script.
- **Fix.** It counts among the errors that skipped dynamics can cause. Two fixes that really clash only after the first run now stop where LAMMPS stops.
- **Test.** `runs that begin amid an average of chunks` in `tests/apps/lammps/test_lammps_files_and_loops.py`.
