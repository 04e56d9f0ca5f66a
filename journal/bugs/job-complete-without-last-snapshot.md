# A batch job called a folder complete that lacked the last snapshot

- **Found by** a model tester of the operator's tools.
- **It showed** when one job was killed after the last line, and the next found empty disks and then failed to start. Every later job said that the folder had all steps.
- **Cause.** Only the list of hosts with copies told an interrupted run from a finished one, and the second job had emptied it.
- **Fix.** A job notes that the snapshot is due before it empties that list. It costs nothing.
- **Test.** `test_a_job_that_finds_no_copies_and_fails_leaves_the_last_snapshot_due` in `tests/cluster/test_job_copies.py`.
