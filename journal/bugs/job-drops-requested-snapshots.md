# After a requeue, a job kept fewer snapshots than a result asked for

- **Found by** an independent test of the operator's tools, on a real Slurm.
- **It showed** as 3 of 8 snapshots, with exit status 0.
- **Cause.** A checkpoint has one step, so the snapshots that were held for a request went with the hosts.
- **Fix.** They are stored beside each checkpoint before it appears, and its hold keeps them on the nodes meanwhile. The first checkpoint after a result that asks copies them into the folder, or notes their loss there, which fails the job and `verify`.
- **Test.** `tests/cluster/test_job_wishes.py`.
- **Cost.** Each checkpoint of a job downloads up to `keep_on_request` snapshots.
- **A first fix** did both only at a job's end. A killed job whose disks were cleared then handed on nothing, and one that was killed after the request delivered nothing. It also deleted them when the run finished, although it may be extended.
