# A full folder cut a script's files in silence

- **Found by** an independent test of scripts.
- **It showed** as a data file that ended amid its velocities, under a /dev/shm of 64 MB.
- **Cause.** LAMMPS checks few of its writes, and Lockstep dropped the results of `fflush`, `ferror` and `pclose`.
- **Fix.** `Files` notes the first failure of any written stream, and raises it before pieces are taken or an image is saved. It counts as the machine's error, so the step is not published. A full disk under `whole/` was only a warning, and is now an error too, after which the same parts are joined again.
- **Test.** `test_a_failed_write_stops_its_step` in `tests/apps/lammps/test_lammps_written_files.py`. `test_a_full_disk_is_an_error_and_the_file_is_joined_later` in `tests/client/test_whole_files.py`.
