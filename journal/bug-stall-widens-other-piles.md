# A stall also gives memory to a sender that nobody waits for

- **Found by** a model fixer, in a test of the flow control.
- **It showed** on boards without processes: a sweep that needs 70% of a node's memory, beside a partition that streams blocks to the sweep's reader, took over 100%. With 30% it fits.
- **Cause.** The leader knows that the run waits for unread blocks to get more room, but not for whose. Every such pile grows alike.
- **Fix.** **Open.** Preferring the pile that a reader needs first only favours one order of the two loops. The nodes would have to report which partitions their first tasks wait for.
- **Test.** `test_a_stream_from_another_partition_leaves_a_sweep_its_room` in `tests/board/test_flow_control.py`, which is expected to fail with 70 turns.
