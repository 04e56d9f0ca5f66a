# A run on one slow node stays there

- **Found by** a model tester of the core.
- **It showed** as 8 steps in place of 95, while healthy nodes idled.
- **Cause.** A node's speed is compared only with that of the run's other nodes, and the queue ignores speeds.
- **Fix.** **Open, and not tried.**
- **Test.** `test_a_run_on_one_slow_node_moves_to_an_idle_one` in `tests/simulation/test_open_faults.py`, which is expected to fail.
