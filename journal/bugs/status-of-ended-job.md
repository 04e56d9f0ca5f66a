# `status` failed for the folder of a Slurm job that had ended

**Found by** a model that ran jobs under Slurm.

**How it showed.** It asked the job's cluster, which was gone.

**Cause.** Only the folder of `lockstep run` was read without a cluster.

**Fix.** So is one whose job has ended in order.

**Test.** `test_status_reads_the_folder_of_a_job_that_has_ended` in `tests/client/test_local_folder_history.py`.
