# `verify` ignored the snapshot of a stop

**Found by** a model tester of the clients.

**How it showed.** It called a folder sound whose `.stopped.snapshot` was cut.

**Cause.** It listed only kept snapshots.

**Fix.** It checks every snapshot, also one whose step has no line yet.

**Test.** `test_the_last_snapshot_is_checked_and_fetched_again_even_past_a_loss` in `tests/client/test_fetching_truly.py`.
