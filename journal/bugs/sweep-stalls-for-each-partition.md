# A sweep stood still for seconds at each partition

- **Found by** a model tester of the flow control, which had caused it.
- **It showed** as 85 s for the first step of 20 partitions that each pass a fifth of a node's memory to the next, and 45 s after a recovery.
- **Cause.** Each partition's pile needed its own rounds through the leader.
- **Fix.** Givers wait for readers only once piles take a quarter of the memory that is otherwise free, and a node's piles of one task name share what they are allowed. A larger sweep still stalls a few times on each node, in each attempt.
- **Test.** `test_a_sweep_does_not_stall_for_each_partition` in `tests/board/test_flow_control.py`.
