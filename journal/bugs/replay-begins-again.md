# A replay that was longer than a batch job never ended

- **Found by** the project's own records, which admitted it.
- **It showed** when a test cut a replay off: it began again with step 0.
- **Cause.** A replay is one task, and no step can be saved without being published.
- **Fix.** It keeps its memory image in the user's cache every two minutes, and goes on from there. Nodes that share no home folder still begin again after a move, which a case of the test that is expected to fail shows.
- **Considered.** A chain of tasks would not help, since the outputs of long tasks stay in their node's memory. Only a saved step reaches other nodes, and each saved step is published.
- **Test.** `test_a_replay_that_was_cut_off_goes_on` in `tests/apps/lammps/test_lammps_replay.py`.
