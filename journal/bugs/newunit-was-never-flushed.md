# A stop lost what a Fortran unit of `newunit` held

- **Found by** asking which descriptors a flush has really reached.
- **It showed** as an empty file after saved steps, while one with a numbered unit grew.
- **Cause.** gfortran's flush of all units begins at unit 0, and those of `newunit` are negative.
- **Fix.** Each open file's unit is asked for with `inquire`, and flushed by its number.
- **Test.** `test_a_unit_of_fortran_may_stay_open` in `tests/gang/test_open_files.py`.
