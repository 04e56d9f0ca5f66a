# Hundreds of thousands of ready tasks could silence a node

- **Found by** an independent test of the core, in one of four tries with 300,000 tasks in a partition.
- **It showed** as an eviction, which cost another user a recovery. We did not see that again, and measured the agent's turns instead.
- **Cause.** One block made all tasks ready, and the agent queued them in one turn, of 1 s of CPU time. The leader allows 2.5 s.
- **Fix.** It queues 10,000 in a turn. The longest now takes 0.2 s.
- **What remains.** Freeing them after a cancel takes 0.6 s in one collection.
- **Test.** `test_tasks_that_become_ready_together_do_not_take_one_turn_of_the_agent` in `tests/simulation/test_open_delays.py`.
