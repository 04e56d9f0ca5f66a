# On one node, `msd` counted from the end of step 0

- **Found by** a model developer, who compared a script on one node and across nodes.
- **It showed** as two values of `msd` for one script.
- **Cause.** Only `md` saved the first positions.
- **Fix.** Step 0 saves them on one node too, for 32 bytes an atom. A resumed run keeps its origins.
- **Test.** `test_msd_counts_from_the_start_of_the_first_run` in `tests/apps/lammps/test_lammps_on_one_node.py`.
