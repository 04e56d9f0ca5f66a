# The files of an appended series of dumps lacked their earlier frames

- **Found by** a reading of [an earlier fix](appended-file-loses-its-start.md).
- **It showed** with `dump ... s.*` and `append yes`: of the files that existed, only the newest kept its contents in `whole/`.
- **Cause.** The `*` had the meaning that it has in `read_restart`.
- **Fix.** Every file of the series travels, unless its timestep lies before that of the first run and no later line can set the clock back. So a script that goes on from a restart file does not take its whole earlier trajectory along.
- **Tests.** `test_the_files_are_those_of_lammps` and `test_of_an_appended_series_only_files_of_past_timesteps_stay_at_home`, in `tests/apps/lammps/test_lammps_written_files.py`.
