# Tasks that feed a loop can run ahead until memory is full

- **Found by** model testers of researchers' programs and of the data path.
- **It showed** as a `MemoryError` in a program that needs only a few rounds in memory.
- **Cause.** A `repeat` whose first state is still to come has no bound, since it may wait for its own end. In a `for` loop, only a feeder with one reader in its partition is held.
- **Fix.** Flow control on the board, for every name whose blocks pile up: see `memory-back-pressure.md`. A node acknowledges each MiB that it gets, and a label has one more word. With short memory, such tasks overlap less.
- **Test.** `test_no_loop_runs_ahead_of_its_readers` in `tests/board/test_flow_control.py`, and `tests/worker/test_flow_control_on_a_cluster.py`.
