# Emptying a slow node overfilled the others

- **Found by** a test of the memory-bound status, which failed in 5 of 18 tries on crowded cores.
- **It showed** as a `MemoryError` on the node that had been given both partitions.
- **Cause.** A node that was too slow got no partition, whether or not the others had room.
- **Fix.** No node is emptied unless the others hold six snapshots. Such a run then goes at the pace of its slow node. Nor is any emptied while the run's size is neither stated nor measured, so such a run's first steps take the slow node's time.
- **Test.** `test_a_slow_node_keeps_the_partitions_that_no_other_has_room_for` in `tests/scale/test_memory_limits_moves.py`. The test after it is for the start.
