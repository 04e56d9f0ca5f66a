# Another user's long tasks starved a run on nodes of one core

- **Found by** a model tester of the fix for long tasks that borrow cores.
- **It showed** on 7 nodes of 1 core: beside tasks of 12 s, a run with halos got 0.3 cores of its share of 3.5. Its results were right.
- **Cause.** Both shares were rounded up, so the runs shared a node. Its core changed owner with every report, and so the run with halos waited for a whole long task in each round.
  The same happened for minutes on every node that it was handing over. Turns never began, since no task reached 30 s.
- **Fix.** Where nodes have one core, the leader rounds shares down until none need be shared. On a node with more runs than cores, turns begin once a task has run for 2 s, and four times as long as those of the run whose turn it is.
- **Cost.** One of two equal users may have a node less than the other. On such a node, a run with tasks of some seconds now stands still for 30 s at a time.
- **Tried in vain.** Making the run of long tasks stay away for the length of one task changed nothing, because the other run needs all its nodes at once.
- **Test.** `test_nor_do_they_on_nodes_of_one_core` and the test after it in `tests/sharing/test_turns.py`.
