# Followers gave up without a leader

**Found by** a model tester of the clients.

**How it showed.** `fetch --follow` with kept snapshots, and `logs --follow`, failed after 20 s.

**Cause.** Only the feed's own listener waited on.

**Fix.** Whoever follows a run, `Run.wait` included, asks through `Leader.patient`.

**Test.** `test_followers_wait_for_a_leader` in `tests/client/test_fetching_truly.py`.
