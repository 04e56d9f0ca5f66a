# Tasks that feed a loop can run ahead until memory is full

- **Found by** model testers of researchers' programs and of the data path.
- **It showed** as a `MemoryError` in a program that needs only a few rounds in memory.
- **Cause.** A `repeat` whose first state is still to come has no bound, since it may wait for its own end. In a `for` loop, only a feeder with one reader in its partition is held.
- **Fix.** **Open.** Every tighter bound that one node can apply by itself deadlocks some legal program. The bound must always hold, and the leader must widen it when the whole run stands still.
- **Test.** The last two tests of `tests/board/test_flow_control.py`, which are expected to fail.
