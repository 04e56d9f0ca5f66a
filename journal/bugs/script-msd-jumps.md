# A script's `msd` jumped where no atom moved

- **Found by** a model tester of the physics.
- **It showed** as an `msd` of 26 Å² in solid copper after `change_box` had opened a surface, and of 75 Å² after `set image`.
- **Cause.** Such commands change image flags or box lengths, and so the unwrapped positions, while the atoms' origins stayed.
- **Fix.** A step notes what these commands add to each unwrapped position, in the block `jumps`, and the analysis adds it to the origins. A `remap` still counts as motion, as in `compute msd`, except along an axis that the same command opens, or names after its last `remap`: a model tester of the fix found that such an axis still jumped.
- **Cost.** Snapshots of `lammps` have format 5. `set image` after a run keeps a script on one node.
- **Test.** `test_msd_does_not_jump_where_no_atom_moves` in `tests/apps/lammps/test_lammps_on_one_node.py`.
