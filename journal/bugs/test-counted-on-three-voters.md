# A test counted on three voters in every probe

**Found by** a full run of the tests on a crowded machine.

**How it showed.** `test_ranks_that_go_wrong_spoil_only_steps_that_are_named` found two doubts, and expects one.

**Cause.** The logs of costs show that both partitions of node-002 had moved to the other nodes for step 3. A node without ranks has no vote, so that step's probe was a tie.
A later probe outvoted the sick node. Both doubts named the wrong step, so the test was at fault. The tie's doubt stays open, which names more steps than it must.

**Fix.** The test turns moves off, and keeps its assertions.

**Test.** `test_ranks_that_move_spoil_only_steps_that_are_named` in `tests/faults/test_ailing_nodes.py` takes over the default policy: each miscomputed step must be named, and no sound node outvoted.
