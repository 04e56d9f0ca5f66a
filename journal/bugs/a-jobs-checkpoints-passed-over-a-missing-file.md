# A job's checkpoints passed over a missing file

**Found by** an independent test of the operator's tools.

**How it showed.** Two hosts were cut off for two minutes, and the folder left out a file. Later checkpoints replaced the one from which it could have been computed again, and a kill with cleared disks made the loss final.

**Cause.** The follower gave up, and the job wrote its checkpoints whatever the folder lacked.

**Fix.** The [follower waits](followers-gave-up-on-stored-files.md). And a job writes no checkpoint past a step whose data silent hosts may have, unless an earlier one has passed it already.

**Cost.** If both hosts stay away, the next job computes everything since the last checkpoint again.

**Test.** `test_a_checkpoint_is_written_and_fails_while_silent_homes_have_a_kept_snapshot` in `tests/client/test_kept_snapshots.py`.
