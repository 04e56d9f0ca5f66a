# Two files of a script got one published name

- **Found by** a model tester of LAMMPS scripts.
- **It showed** for `sub/a.txt` and `sub_a.txt`, if they were written in different steps.
- **Cause.** Names were told apart only within a step.
- **Fix.** All names that the script's text can write count. Names that are equal only for some numbers in them are still told apart only within a step.
- **Test.** `test_files_whose_names_would_be_equal_stay_apart_in_every_step` in `tests/apps/lammps/test_lammps_on_one_node.py`.
