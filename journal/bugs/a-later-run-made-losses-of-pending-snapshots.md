# A later run made losses of pending snapshots

**Found by** an independent test of storage.

**How it showed.** `submit --from --out` exited with 0 and no word, and left `.lost` notes for snapshots that the earlier run still had.

**Cause.** The earlier run was fetched only if lines were lacking, and the verdict covered only the new run's steps.

**Fix.** A fetch first gets all that the folder lacks from the run that it still names. What that run may yet have makes the exit status 1.

**Cost.** None.

**Test.** `test_snapshots_that_an_interrupted_fetch_left_pending_are_not_forgotten` in `tests/client/test_kept_snapshots.py`.
