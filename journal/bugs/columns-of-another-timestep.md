# A step published the thermo columns of an earlier timestep

- **Found by** a review of what the manual admits.
- **It showed** where one column had no value at the step's end. Only `Step` told.
- **Cause.** LAMMPS computes a line as a whole, and the latest line stood in for it.
- **Fix.** Only a line of the step's own timestep is published. In the copy of LAMMPS that computes it, variables without a value become 0 and are left out.
- **Test.** `test_a_column_without_a_value_is_left_out_and_the_others_are_current` in `tests/apps/lammps/test_lammps_step_values.py`.
- **A first attempt** looked only at the columns of variables. A compute that read such a variable was then published from the 0, and a compute without a value took the whole line with it. Now every column is first evaluated alone, and those values stand in if the line still fails (`test_so_is_a_compute_of_an_average`).
