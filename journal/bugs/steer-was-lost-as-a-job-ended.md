# A steer by id was lost as a Slurm job ended

**Found by** an independent test on real Slurm.

**How it showed.** After the job's last checkpoint, `steer` with the run's id and the job's access file succeeded. The next job went on without that change.

**Cause.** The next job knows only the checkpoint and the folder's `steering.json`. The command wrote that file only if it was given the folder, and the job had made its last fetch.

**A first fix** had the command find the folder from the place of its access file, and had the job look again before it stopped. A copy of that file names no folder, and a killed job does not look.

**Fix.** The leader stores the change in `OUT.jobs` before it confirms it. See [orders in a batch job](../orders.md#orders-in-a-batch-job).

**Test.** `tests/cluster/test_job_orders.py` and `tests/simulation/test_batch_jobs.py`.
