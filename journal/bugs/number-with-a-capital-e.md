# A file whose name had a number in `%E` did not travel

- **Found by** an independent test of scripts.
- **It showed** as an appended file without its earlier lines.
- **Cause.** The pattern of a number had only the small `e`.
- **Fix.** It has both.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`.
