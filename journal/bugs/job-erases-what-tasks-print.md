# A job deleted all that its tasks had printed

- **Found by** an independent test of the operator's tools, on a real Slurm.
- **It showed** as lines that were in no log and on no host.
- **Cause.** The nodes' logs were erased with the hosts.
- **Fix.** The job copies them into its own log, every 10 s and at its end. A takeover copies those of the killed job.
- **Test.** `tests/cluster/test_job_wishes.py`.
