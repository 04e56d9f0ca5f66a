# A healed node missed a step while it loaded the program again

- **Found by** a model tester of the core.
- **It showed** as more than 30 s from a heal to the node's first finished task, with one task of 14.5 s a step and a program that takes 6 s to load.
- **Cause.** The first record that the node heard did not name it, so it stopped the program, and loaded it again a moment later.
- **Fix.** A node that a recovery has left out keeps its program. It costs that program's memory on a node that is set aside. A node whose agent restarted must still load it.
  Giving tasks to a node that is loading was ruled out, since the run would wait for it.
- **Test.** `test_a_healed_node_gets_a_wide_task_before_it_has_a_partition` in `tests/simulation/test_long_steps.py`, with a program that loads slowly.
