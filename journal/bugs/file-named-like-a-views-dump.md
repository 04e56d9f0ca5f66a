# A script's `defects.dump` failed a run with the view `defects`

- **Found by** an independent test as a user.
- **It showed** as "the result already has a value named".
- **Cause.** Only a dot kept files apart from other values.
- **Fix.** The values of the views are reserved, and such a file's parts get a leading `_`.
- **Test.** `test_a_file_may_have_the_name_of_a_views_dump` in `tests/apps/lammps/test_lammps_written_files.py`.
