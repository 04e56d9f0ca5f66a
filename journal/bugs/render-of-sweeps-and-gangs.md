# `render` failed for a whole sweep, and reordered a gang's dump

- **Found by** rendering kept snapshots, and comparing the bytes with the run's.
- **Cause.** A replica that fails in its first step has no atoms, and that error ended the command. A gang's atoms were analysed as one cell, while the run had a cell for each rank.
- **Fix.** Such a replica says why it is left out. A gang's snapshot is analysed on its own grid.
- **Test.** `test_a_replica_that_fails_in_its_first_step_keeps_no_other_from_being_rendered` and the next in `tests/apps/lammps/test_lammps_export.py`.
