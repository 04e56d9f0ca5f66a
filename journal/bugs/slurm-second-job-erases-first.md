# A second job in one allocation erased the first one's disks

- **Found by** a model tester of the operator's tools.
- **It showed** when the second failed to start, and cleaned up.
- **Cause.** Both had the same data folder, and an erase did not ask whose it was.
- **Fix.** A job takes another folder if its own is in use, and every deletion compares the cluster's root certificates. A copy of `OUT.jobs` owns no data while the original exists.
- **Test.** `test_an_error_in_the_analysis_costs_no_saved_step` (one job id) and `test_a_copy_of_a_jobs_folders_does_not_own_its_hosts_data` in `tests/cluster/test_job_copies.py`.
