# A node was called drained before the ledger knew that no run needs it

- **Found by** the project's own tests, when a change moved the simulation's random draws.
- **It showed** if the power failed just after a drain: a stopped run then waited for the drained node. Nothing was lost.
- **Cause.** The status said `drained` once the leader had freed the node in memory. The record's `vacated` followed one commit later.
- **Fix.** The status waits for that commit.
- **Test.** `test_a_power_cut_does_not_make_a_run_wait_for_a_node_that_was_drained_before_it`.
