# `cluster host stop` waited until the runs' rest was over

- **Found by** an independent test of the operator's tools.
- **It showed** as a command that took 125 s, where the operator has 120 s to stop all hosts.
- **Cause.** A leaving node waited for runs to move off it, also for those that were at rest and would not move.
- **Fix.** Runs at rest hold no node.
- **Test.** `tests/cluster/test_operators_orders.py`.
