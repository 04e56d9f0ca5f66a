# A result that failed its run did not get the earlier job's snapshots

**Found by** an independent test of the fixes to Slurm jobs.

**How it showed.** A result early in the second job had both `keep_snapshots` and `run_failed`. The folder got only that job's snapshots, and `verify` passed.

**Cause.** Spare snapshots were delivered as a checkpoint was written. A failed run with saved steps beyond its last result gets no checkpoint.

**Fix.** They are delivered before that checkpoint is refused.

**Test.** `test_and_so_does_a_result_that_fails_the_run_beyond_which_steps_are_saved`.
