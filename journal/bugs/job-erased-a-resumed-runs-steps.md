# A Slurm job erased the steps of a run that was resumed after its last checkpoint

**Found by** an independent test on real Slurm.

**How it showed.** A user paused a job's run, and resumed it while the job downloaded the snapshot of the stop. The job then erased the hosts, and the next one computed steps again that a reader had seen.

**Cause.** The job decided to erase before that download, which can take minutes.

**Fix.** It looks at the run again just before it stops the cluster. Unless the run is stopped, with no step beyond the checkpoint, the copies stay for the next job to take over.

**Rejected.** To count the hosts as holders throughout the download would make the next job wait for them whenever the time limit cuts that download short.

**Test.** `test_a_run_that_is_resumed_after_the_last_checkpoint_keeps_its_copies` in `tests/cluster/test_job_copies.py`.

**Still open.** Steps of such a resume are lost if the job is killed before it looks again, or if they are saved between that look and the hosts' end. The test's second case shows that, and is expected to fail.
