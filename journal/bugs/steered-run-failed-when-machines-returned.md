# A steered run failed when given-up machines returned, and asked for nodes that were up

**Found by** an independent test of the core, on real processes. It was a known issue.

**How it showed.** A paused run was steered among half of its machines, and the ledger was restored among the others. With all back, `resume` was refused. Seeds 62 and 88 of `--giving-up` showed the same for another number of steps.

**Cause.** Each half had mended the stopped run in an attempt of its own. The record without the change ranked higher, and replaced the only ones that had it.

**Fix.** A node that is sent a record without one of its changes first hands its own to the leader. `missed_changes.carried_over` enters the loser's steering and program in the winner, if no step that they apply to can have been computed, and the run then obeys its last order again. A failure for a missing change ends by itself once the change turns up.
The node does not refuse the new record, since a run that cannot take the change must still be mended. So if the leader dies at that moment, the run fails and says that a change is lost.

**Test.** `test_a_steer_holds_whichever_half_has_the_later_record` and the next in `tests/simulation/test_missed_orders.py`.
