# A loop was held for good by a few unread bytes

- **Found by** a model tester of the data path.
- **It showed** as "the program cannot go on" in a sweep, where each partition starts from the end of the one before.
- **Cause.** With a quarter of the memory in use, nine unread blocks of any size held their giver, and nothing released it.
- **Fix.** **In part.** Unread blocks hold a loop only above 1 MiB, as between nodes. Above that the deadlock remains: the leader would have to release held loops when the whole run stands still.
- **Test.** `test_a_few_unread_bytes_hold_no_loop_back` in `tests/board/test_flow_control.py`. The one after it shows what is open.
