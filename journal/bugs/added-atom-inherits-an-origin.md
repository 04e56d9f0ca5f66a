# An added atom took the starting point of a lost one

- **Found by** a model tester of the physics.
- **It showed** as a `displacement` of 8 σ for an ion that `fix deposit` had just added, and an `msd` five times too large.
- **Cause.** LAMMPS gave it the id of an atom that had left within the same step, and origins go by id.
- **Fix.** While a script with such a fix runs, its atoms carry the bit of a group that does not exist. Those without it lose their origins. The bit is off between steps, and while LAMMPS writes a restart file. The first fix took a binary dump for such a file, as a model tester of it found.
- **Cost.** 16 bytes an atom in the snapshot of a step that adds atoms. A script with over 26 groups is not watched.
- **Test.** `test_an_added_atom_counts_anew_although_it_has_the_id_of_one_that_has_gone` in `tests/apps/lammps/test_lammps_on_one_node.py`.
