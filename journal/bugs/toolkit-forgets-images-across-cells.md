# The toolkit forgot the images of an atom that a neighbour had

- **Found by** a model tester of the toolkit.
- **It showed** as an `msd` that fell back, for a simulation that keeps its atoms in their partitions and hands `save_atoms` no `images`. Their types fell back to 1.
- **Cause.** The function looked for an atom only in the caller's piece of the step before, although it had itself handed the atom to a neighbour.
- **Fix.** It asks the neighbours for the atoms that the caller did not have. That costs two more exchanges in each step, which are empty for a program that takes its atoms from `step.previous`.
- **Test.** `test_an_atom_that_a_neighbour_had_keeps_its_type_and_images` in `tests/apps/analysis/test_toolkit.py`.
