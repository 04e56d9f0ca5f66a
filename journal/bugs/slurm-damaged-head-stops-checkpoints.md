# One damaged `checkpoint.json` stopped all of a job's checkpoints

- **Found by** a model tester of the operator's tools.
- **It showed** as failures of every later checkpoint, and 108 of 122 steps computed again by the next job.
- **Cause.** A writer reads the newest checkpoint's head first, and only a job's start renamed damaged ones.
- **Fix.** The job renames damaged checkpoints before each that it writes. That costs a read of the two bundles and of each piece's head.
- **Test.** `test_a_damaged_checkpoint_stops_neither_later_ones_nor_the_next_job` in `tests/cluster/test_job_copies.py`.
