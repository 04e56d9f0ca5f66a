# Clocks chose between a drain and its undoing

**Found by** a review of what the manual had given up.

**How it showed.** Two groups of machines had given each other up. One drained a node, and the other put it in service. When they met, the later date won. So a node that the operator had been told was free could take copies again.

**Cause.** The register kept one decision for each node, and versions begin with a date.

**Fix.** It also keeps each leader's stance on each node, as it does for runs. If two different ones stand, the node is drained and not given up, which is the state that risks no data. The next order overrules both.

**Cost.** With right clocks, an `--undo` used to win over an earlier drain that it did not know. Now it must be repeated. No rule can have both, since the two cases differ in nothing but the clocks. Drains that 0.9.0 stored have no stance, and are still ranked by date.

**Test.** `tests/simulation/test_orders_apart.py`, for both orders and both clocks. The checker of `--giving-up` and `--wrong-dates` now demands the drain, where it accepted either.
