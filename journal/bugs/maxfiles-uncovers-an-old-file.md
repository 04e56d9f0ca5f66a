# A frame that `maxfiles` removed uncovered an earlier run's file

- **Found by** an independent test of scripts.
- **It showed** as `is_file` giving 1 where LAMMPS gives 0.
- **Cause.** Only `shell rm` hid the input of the same name.
- **Fix.** LAMMPS's own removals hide it too.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`.
