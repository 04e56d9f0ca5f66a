# A spread barostat dilated about another point than LAMMPS's

- **Found by** a reading of the code.
- **It showed** after a `change_box` that follows `fix npt`. The trial caught all but small changes.
- **Cause.** LAMMPS takes the box's centre when the fix is defined, and `md` when the run begins.
- **Fix.** Such a script is left to LAMMPS.
- **Test.** `test_a_box_that_changes_under_a_barostat_is_left_to_lammps` in `tests/apps/lammps/test_lammps_step_values.py`.
- **No fault nearby.** The trial compares no `thresh` with LAMMPS. Of 15 kinds that were tried, each gave LAMMPS's rows, or was left to LAMMPS.
