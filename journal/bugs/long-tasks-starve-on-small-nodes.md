# Another user's long tasks starved a run on nodes of one core

- **Found by** a model tester of the fix for long tasks that borrow cores.
- **It showed** on 7 nodes of 1 core: beside tasks of 12 s, a run with halos got 0.3 cores of its share of 3.5. Its results were right.
- **Cause.** Both shares were rounded up, so the runs shared a node. Its core changed owner with every report, and so the run with halos waited for a whole long task in each round.
  The same happened for minutes on every node that it was handing over. Turns never began, since no task reached 30 s.
- **Fix.** Where nodes have one core, the leader rounds shares down until none need be shared. While such a node passes from one run to another, turns begin once a task has run for 2 s, and four times as long as those of the run whose turn it is.
- **Cost.** One of two equal users may have a node less than the other. During a handover, a run with tasks of some seconds can stand still for a turn.
- **Tried in vain.** Making the run of long tasks stay away for the length of one task changed nothing, because the other run needs all its nodes at once.
  Early turns on every node with more runs than cores gave the shares, but a model tester found that runs with steps of 4 s then stood still for a minute, also after a heal. That was undone.
- **Open.** While a run of long tasks hands over a node of one core, which takes up to four of its steps, the new run works only half the time. The first check met that in two trials of five, and gave 1.3 and 1.8 cores. Fewer turns for the old run would put that below its share instead, and a first turn for the new one could stop the old for 60 s.
- **Test.** `test_nor_do_they_on_nodes_of_one_core` and those after it in `tests/sharing/test_turns.py`, of which one is expected to fail.
