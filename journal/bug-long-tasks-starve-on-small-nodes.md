# Another user's long tasks starve a run on nodes of one core

- **Found by** a model tester of the fix for long tasks that borrow cores.
- **It shows** on 7 nodes of 1 core: beside tasks of 12 s, a run with halos gets 0.3 cores of its share of 3.5. Its results are right.
- **Cause.** A run that holds no core on a node may always take one, since it must be able to finish there.
- **Tried in vain.** Making such a run stay away for the length of one task changed nothing in the simulation, probably because the other run needs all its nodes at once.
- **Open.** `test_nor_do_they_on_nodes_of_one_core` in `tests/sharing/test_turns.py` is expected to fail.
