# Senders that are a step ahead take their reader's room

- **Found by** a model tester of the fixes to flow control.
- **It shows** when five partitions send to one, which reads them one after the other and needs 30% of a node's memory. One step ends, and a run of three fails with a `MemoryError`. Nothing wrong is saved.
- **Cause,** from reading only. A knot names partitions without their step, so the piles of the senders' next step probably get room too.
- **Open.** No fix has been tried. `test_senders_that_are_a_step_ahead_leave_their_reader_its_room` in `tests/workers/test_flow_control_on_a_cluster.py` is expected to fail. Its mark is not strict, since the order of tasks varies.
