# A takeover erased the copies of another job that had had the same id

- **Found by** a model tester of the operator's tools.
- **It showed** as published steps of the other output folder being computed again.
- **Cause.** The takeover used one holder's data folder on every host.
- **Fix.** Each holder uses the folder that has the run, and every other host a new one.
- **Test.** `test_a_takeover_leaves_alone_another_jobs_folder_of_the_same_name` in `tests/cluster/test_job_copies.py`.
