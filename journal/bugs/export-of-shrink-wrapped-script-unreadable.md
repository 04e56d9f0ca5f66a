# LAMMPS could not read the export of a script with an `s` face

- **Found by** a model tester of the clients.
- **It showed** as "Did not assign all atoms correctly".
- **Cause.** The face lags behind the atoms between two rebuilds of the lists.
- **Fix.** The exported box is widened to hold them.
- **Test.** `test_lammps_reads_the_export_of_a_box_whose_faces_lag_behind` in `tests/apps/lammps/test_lammps_on_one_node.py`.
