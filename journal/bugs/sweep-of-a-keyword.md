# A sweep over a word that is no variable succeeded

- **Found by** an independent test as a user.
- **It showed** as equal members for `temp=[0.5, 3.0]`, where the script's variable is `T`.
- **Cause.** Any word of the script counted as naming the variable.
- **Fix.** Only a variable's definition or use counts.
- **Test.** `test_a_sweep_cannot_set_a_word_that_is_no_variable` in `tests/apps/lammps/test_lammps_parsing.py`.
