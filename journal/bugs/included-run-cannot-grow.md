# The latest run could not grow in an included file

- **Found by** an independent test of scripts.
- **It showed** as "the run has passed this", and likewise for `run 300 post no`.
- **Cause.** The script had left that file, and only `upto` was known as a keyword.
- **Fix.** The past notes the includes that led to the run, and an edit enters them again if all that followed only wrote files.
- **Test.** `test_a_finished_run_grows_in_an_included_file` in `tests/apps/lammps/test_lammps_edits.py`.
