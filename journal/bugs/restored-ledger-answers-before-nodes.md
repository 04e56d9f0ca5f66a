# A restored ledger took orders before it had heard any node

**Found by** a model tester of the operator's tools.

**How it showed.** The control host came up some seconds before the nodes. A revoked administrator deleted a run, and a confirmed cancel was dropped.

**Cause.** The leader held users back for 2.5 s from its election, whether or not a node had come.

**Fix.** It changes nothing for a user until a node has said hello, and then waits for the first nodes' records. A tester then showed that any unrelated node opens that gate, so a leader also repeats a cancel or a pause that it has confirmed on the record that a node brings later. A reader of that change saw that only the leader's memory had the order, so a failover lost it. The record now has a number for each stop, and a stop is repeated if the node's record lacks its number. So no run can be cancelled or deleted while every node is off.

**Test.** `test_a_restored_ledger_takes_no_order_before_it_has_heard_a_node`, and `test_a_stop_that_a_restored_ledger_confirmed_outlasts_its_leader`.
