# An appended file lost its start after `shell cd` or `shell mv`

- **Found by** an independent test of scripts.
- **It showed** as only the new lines in `whole/`, if the script had gone two folders down, or had renamed the file's folder.
- **Cause.** The search for appended files went one folder down, and knew nothing of moves.
- **Fix.** It covers each folder that a `cd` names or that the rehearsal has entered, and each folder that is moved. Included files are also looked for in moved folders.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`.
