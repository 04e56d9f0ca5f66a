# `stop --slurm --erase` after a plain stop erased nothing, with exit status 0

- **Found by** an independent test of the operator's tools, on a real Slurm.
- **It showed** as a run that stayed on both hosts.
- **Cause.** The first stop removes the record of the start, and without a cluster file the erase took the cluster for one on this machine.
- **Fix.** The erase fails and says what to do, as it does for a cluster file.
- **Test.** `tests/cluster/test_job_wishes.py`.
