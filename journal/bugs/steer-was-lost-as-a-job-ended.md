# A steer by id was lost as a Slurm job ended

**Found by** an independent test on real Slurm.

**How it showed.** After the job's last checkpoint, `steer` with the run's id and the job's access file succeeded. The next job went on without that change.

**Cause.** The next job knows only the checkpoint and the folder's `steering.json`. The command wrote that file only if it was given the folder, and the job had made its last fetch.

**Fix.** The access file lies within `OUT.jobs`, so the command finds the folder, and writes the file as if it had been given that. The job also looks again after it has downloaded the snapshot of its stop, which can take minutes.

**Rejected.** To close the gap on its own side, the job would have to end all steering by an order, which needs a quorum of hosts that may be gone.

**Test.** `tests/client/test_steering_a_job.py`.

**Still open.** A copy of the access file in another place names no folder, so its steer is lost in the moment before the cluster stops. That case of the test is expected to fail.
