# Senders that were a step ahead took their reader's room

- **Found by** a model tester of the fixes to flow control. A model fixer found the simpler case.
- **It showed** when five partitions sent to one, which read them one after the other and needed 60% of a node's memory. One step ended, and a run of three failed with a `MemoryError`.
  So did one sender with one large block in each step, if its reader was slow. Nothing wrong was saved.
- **Cause.** Only the node that ran out of memory went fewer steps ahead, while the blocks came from other nodes. And the room that one sender had been given went to every sender of that task name, in all later steps.
- **Fix.** A node that runs out has the leader tell all nodes to economise. As a last resort the whole run goes one step at a time, and a pile gets room only in a stall that waits for it. A run that has never run out of memory is not affected.
- **Cost.** A program that can never fit tries its step once more before it fails. In the last resort the simulation and the analysis do not overlap, and each large pile stalls the run in each step.
- **Tried in vain.** Going one step at a time only if blocks of later steps had come missed those that were still arriving. Leaving each pile its usual two blocks in the last resort failed with eleven senders.
- **Not built.** Naming the step in a knot would not have been enough, since piles of later steps inherit their room without any stall.
- **Limit.** Each sender may still have a block or two on their way, and what a pile has been given lasts for its step.
- **Test.** The last three in `tests/worker/test_flow_control_on_a_cluster.py`, and `test_a_strict_board_gives_each_sender_its_room_only_when_it_is_read` in `tests/board/test_flow_control.py`.
