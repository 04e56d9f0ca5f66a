# A checkpoint and a batch job succeeded without a kept snapshot

- **Found by** a model tester, by reading the code.
- **It showed** as exit code 0 and a warning from `checkpoint`, while silent nodes had a kept snapshot that the folder lacked. A user might then delete the run. A job said "has all 3 steps", and `status` said "finished", of a folder with a lost snapshot.
- **Cause.** `checkpoint` took every lack for final. The job and `status` looked only for lost results.
- **Fix.** `checkpoint` writes its folder, and then fails if the output folder names silent nodes. A job's own checkpoints go on. The job fails and `status` names the snapshot, as for lost results.
- **Cost.** If those nodes never return, each `checkpoint` of that run into that output folder exits with 1, as `fetch` does.
- **Tests.** `test_a_checkpoint_is_written_and_fails_while_silent_homes_have_a_kept_snapshot` and `test_a_folder_that_has_lost_a_kept_snapshot_is_no_success`.
