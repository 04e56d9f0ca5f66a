# A run on one slow node stayed there

- **Found by** a model tester of the core.
- **It showed** as 8 steps in place of 95, while healthy nodes idled.
- **Cause.** A node's speed was compared only with that of the run's other nodes, and the queue ignored speeds.
- **Fix.** The queue exchanges a node that is slow among all nodes for an idle one. It costs a move. A node without a run is not measured, so one that was slow is used again only when no other is idle.
- **Test.** `test_a_run_on_one_slow_node_moves_to_an_idle_one` in `tests/sharing/test_steady_shares.py`.
