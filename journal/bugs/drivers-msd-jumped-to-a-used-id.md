# A LAMMPS driver's `msd` counted the jump to a new atom

- **Found by** an independent test of the clients.
- **It showed** under `fix gcmc`, as an `msd` of 1.9 where the same script had 0.22.
- **Cause.** LAMMPS gives a new atom the id of one that has gone. Only scripts watched for that.
- **Fix.** Drivers use the same watch, and the analysis forgets such an id's origin.
- **Test.** `test_a_new_atom_with_a_used_id_has_not_moved`.
