# A follower missed kept snapshots

**Found by** a model tester of the clients.

**How it showed.** After a resume with another `keep_every`, a follower whose statuses had stalled missed snapshots, or called some lost.

**Cause.** Results come from the nodes, and were judged by a status from before the stop.

**Fix.** A result's key names its attempt, and the feed holds it back until it has a status of that attempt. The first result after a recovery can wait for one status.

**Test.** `test_a_follower_with_an_old_status_gets_the_snapshots_that_a_resume_keeps` in `tests/client/test_fetching_truly.py`.
