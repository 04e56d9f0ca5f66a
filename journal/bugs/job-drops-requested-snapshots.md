# After a requeue, a job kept fewer snapshots than a result asked for

- **Found by** an independent test of the operator's tools, on a real Slurm.
- **It showed** as 3 of 8 snapshots, with exit status 0.
- **Cause.** A checkpoint has one step, so the snapshots that were held for a request went with the hosts.
- **Fix.** A job or a takeover stores them beside the checkpoints, and the job whose result asks copies them into the folder.
- **Test.** `tests/cluster/test_job_wishes.py`.
- **Cost.** Each job's end downloads up to `keep_on_request` snapshots.
- **Limit.** If a job is killed and its copies are gone, the next job can only name the steps.
