# A node that was once slow crashed the leader under another policy

**Found by** an independent test of the core.

**How it showed.** A run was resumed with `--policy lend` on that node alone, and the leader died of a division by zero.

**Cause.** Only policies that move work update the list of slow nodes, but all obeyed it.

**Fix.** The others empty it.

**Test.** `test_a_policy_that_moves_nothing_keeps_no_node_out_that_was_slow_under_another` in `tests/sharing/test_withheld_cores.py`.
