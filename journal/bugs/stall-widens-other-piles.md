# A stall also gave memory to a sender that nobody waited for

- **Found by** a model fixer, in a test of the flow control.
- **It showed** on boards without processes: a sweep that needs 70% of a node's memory, beside a partition that streams blocks to the sweep's reader, took over 100%. With 30% it fits.
- **Cause.** The leader knew that the run waited for unread blocks to get more room, but not for whose. Every such pile grew alike.
- **Fix.** From a run's first such stall on, idle nodes report whom each partition waits for, and whose blocks it has yet to read. Only the piles of partitions that all wait for each other, and for no other, are widened.
  What a stream has taken before the stall cannot be given back. So it now waits for its readers from a fifth of the memory on, not a quarter, and a node that still runs out has the run recover, and then holds piles back eight times sooner.
- **Cost.** About a second for the first stall, stalls for programs whose unread blocks take between a fifth and a quarter, and one recovery for those that need over about 70%.
- **Limit.** A stream whose sender is within the knot, as when the sweep's reader also waits directly for its last block, is still widened with it.
- **Tried in vain.** Preferring the pile that a reader needs first only favours one order of the two loops.
- **Test.** `test_a_stream_from_another_partition_leaves_a_sweep_its_room` in `tests/board/test_flow_control.py`, `tests/board/test_knots.py`, and the last test in `tests/worker/test_flow_control_on_a_cluster.py`.
