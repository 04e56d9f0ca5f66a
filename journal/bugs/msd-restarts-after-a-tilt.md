# A script's `msd` began again after `delete_atoms` in a tilted box

- **Found by** a model that looked for faults like those of `change_box`.
- **It showed** as an `msd` of 0 once the box was upright again, if `delete_atoms` or `reset_atoms` had come while it was tilted.
- **Cause.** Atoms are followed through those commands by their places, which were read only in a box that the analysis takes. So none was found again.
- **Fix.** Places are fractions of the box's edges, at any tilt. It costs nothing.
- **Test.** `test_msd_follows_atoms_that_get_new_ids_while_the_box_is_tilted` in `tests/apps/lammps/test_lammps_on_one_node.py`.
