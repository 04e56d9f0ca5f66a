# Clocks choose between a drain and its undoing

**Found by** a review of what the manual had given up. It is still open.

**How it shows.** Two groups of machines have given each other up. One drains a node, and the other puts it in service. When they meet, the later date wins. With a wrong clock, a node that the operator was told is free can take copies again.

**Cause.** The register keeps one decision for each node, and versions begin with a date.

**Tried and undone.** The register also kept each leader's stance on each node, as it does for runs. If two different ones stood, the node was drained and not given up, which risks no data.

- With right clocks, an older drain then beat a later `--undo`, which reversed a passing test. No rule can have both, since the two cases differ in nothing but the clocks.
- An independent test of the fix found that it also struck a single group. Once any machine had ever been given up, a drain that no quorum had confirmed took the place of a later, confirmed `--undo`.

That broke the promise about orders in plainer cases than the old fault, which needs both two groups and a wrong clock. The same flag, `has_struck_off`, ranks a run's pause and resume, with [a like fault](unconfirmed-stop-halts-a-resumed-run.md).

**Test.** `test_a_drain_from_a_clock_in_the_future_does_not_outrank_another_group_s_later_order` in `tests/simulation/test_orders_apart.py` is expected to fail.
