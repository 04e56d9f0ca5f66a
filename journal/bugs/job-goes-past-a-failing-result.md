# A requeued job went past a result that fails the run

- **Found by** an independent test of the operator's tools, on a real Slurm.
- **It showed** as a job that completed, where the same job without the requeue failed.
- **Cause.** A takeover restarted every failed run, and a job looked for a failing result only at the run's end.
- **Fix.** A takeover stops at a failing result that the folder lacks. A job notes the failure that it has reported, and a job with the same program that finds an unreported one ends with it.
- **Test.** `tests/cluster/test_job_wishes.py`.
