# A script's `msd` began again beside an `s` face, and late after `clear`

- **Found by** a model tester of the physics.
- **It showed** as an `msd` of 0 after `reset_atoms` or `delete_atoms` in a slab, and in the first step after `clear`.
- **Cause.** Atoms were followed by their places as shares of the box, and those commands move an `s` face. After `clear` an atom began where a step first showed it.
- **Fix.** Places on both sides of a command are taken in the box before it. After `clear` the next run notes its starting points, as the first does. If it has no atoms yet, the earlier system's are dropped, which a model tester of the fix found missing. It costs nothing.
- **Test.** `test_msd_is_that_of_lammps_beside_an_s_face_and_after_clear` in `tests/apps/lammps/test_lammps_on_one_node.py`.
