# A run that failed in a Slurm job left no last snapshot

**Found by** an independent test of the operator's tools.

**How it showed.** `export` could not write the last atoms of a script that had failed. They lay only in the checkpoint.

**Cause.** A job fetched without `snapshot_of_stop`.

**Fix.** A job whose run fails or pauses fetches that snapshot after its last checkpoint, and so does a takeover that meets a failing result. A preempted job does not, since it must requeue itself within its grace time.

**Cost.** The end of such a job writes the state twice.

**Test.** `test_an_error_in_the_analysis_costs_no_saved_step` in `tests/cluster/test_job_copies.py`.
