# A job that ended just after its last result left the run without its last snapshot

- **Found by** a model tester of the operator's tools.
- **It showed** as "has all 12 steps" for a folder that `export` could not use.
- **Cause.** The next job counted only lines. The copies were also erased before the follower's error was looked at.
- **Fix.** Each start notes the hosts that hold its run, until it has ended in order. While there are any, the next job looks at its hosts and fetches what the folder lacks.
- **Test.** `test_the_next_job_fetches_a_last_snapshot_that_did_not_arrive` in `tests/cluster/test_job_copies.py`.
