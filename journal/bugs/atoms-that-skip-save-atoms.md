# Atoms that skipped `save_atoms` were measured wrongly

- **Found by** giving the same atoms to `save_atoms` and to `declare_anywhere`.
- **It showed** as a coordination of 8 for tantalum, in place of 14. Ids that each partition counted from 0 gave 7 clusters for 3, and types from 0 took the last mass.
- **Cause.** Only `save_atoms` measured the first shell and checked the arrays.
- **Fix.** The toolkit's analysis does both, and carries the distance from step to step. Equal ids meet at a partition that the id names. A script's analysis skips all that: LAMMPS has checked its atoms, and its distance must not depend on the ranks.
- **Test.** `test_the_neighbour_distance_is_measured_once_among_atoms_that_lie_anywhere` and the next in `tests/apps/analysis/test_any_box.py`.
