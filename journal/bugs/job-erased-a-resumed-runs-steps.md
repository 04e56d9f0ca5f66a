# A Slurm job erased the steps of a run that was resumed after its last checkpoint

**Found by** an independent test on real Slurm.

**How it showed.** A user paused a job's run, and resumed it while the job downloaded the snapshot of the stop. The job then erased the hosts, and the next one computed steps again that a reader had seen.

**Cause.** The job decided to erase before that download, which can take minutes.

**A first fix** looked at the run again just before the stop. That missed a job that was killed first, and steps that came after the look.

**Fix.** Only the job resumes its run. See [orders in a batch job](../orders.md#orders-in-a-batch-job).

**Test.** `tests/cluster/test_job_orders.py`.
