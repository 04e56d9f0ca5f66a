# An analysed `random()` shifted the script's own random numbers

- **Found by** a reading of the code.
- **It showed** in a dump of the same variable, beside a compute with `once` or `occupation`.
- **Cause.** For the sake of such a compute, no evaluation for the analysis was undone.
- **Fix.** That of a variable which leads to `random`, `normal` or `next` always is.
- **Test.** `test_an_analysed_variable_draws_none_of_the_scripts_random_numbers` in `tests/apps/lammps/test_lammps_step_values.py`.
