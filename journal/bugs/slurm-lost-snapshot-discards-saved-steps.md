# A kept snapshot that was lost long before cost a takeover its saved steps

- **Found by** a model reader of the takeover.
- **It showed** with real processes. The job went back to its newest checkpoint and replaced the later steps, although the lost snapshot was older than that checkpoint.
- **Cause.** Any lack made the job go back, so as not to leave a gap for good.
- **Fix.** It goes on, and says so, if only kept snapshots are lost that going back would not make again. While absent hosts may have them, that takes `--give-up-copies`.
- **Cost.** None.
- **Test.** `test_a_kept_snapshot_that_no_checkpoint_brings_back_costs_no_saved_step` in `tests/cluster/test_job_takeovers.py`.
