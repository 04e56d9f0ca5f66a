# A loop was held for good by a few unread bytes

- **Found by** a model tester of the data path.
- **It showed** as "the program cannot go on" in a sweep, where each partition starts from the end of the one before.
- **Cause.** With a quarter of the memory in use, nine unread blocks of any size held their giver, and nothing released it.
- **Fix.** When the whole run stands still, the leader has the nodes give more memory to what they hold back. Each such stall costs about a second, and later steps keep the room. A threshold of 1 MiB alone only moved the deadlock.
- **Test.** `test_unread_blocks_that_fit_hold_no_loop_back_for_good` in `tests/board/test_flow_control.py`, and `tests/worker/test_flow_control_on_a_cluster.py`.
