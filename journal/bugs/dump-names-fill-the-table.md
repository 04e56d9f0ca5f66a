# Names of dump files pushed results out of values.csv

- **Found by** an independent test as a user.
- **It showed** as 983 columns of file names, and none for a later stage's stress.
- **Cause.** Each part of a file is a value of its step.
- **Fix.** The table leaves out the parts that `whole_files` names, and warns when it is full.
- **Test.** `test_an_extended_script_closes_its_files_once_and_they_take_no_columns` in `tests/apps/lammps/test_lammps_written_files.py`.
