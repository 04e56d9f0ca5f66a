# `analyse` left out pending and lost snapshots in silence

**Found by** an independent test of the clients.

**How it showed.** By the code: it took only the snapshots that were there.

**Cause.** It listed them with `kept_steps`.

**Fix.** It waits for a pending one, or says that it has yet to be fetched, and warns of a lost one.

**Cost.** None.

**Test.** `test_a_snapshot_that_has_yet_to_come_is_not_left_out` in `tests/apps/dump/test_a_run_s_past.py`.
