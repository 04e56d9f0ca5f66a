# A job took over stale disks, and replaced published steps without an order

- **Found by** a model tester of the operator's tools, on real Slurm.
- **It showed** when a job lost its first host together with another, or the first host and later one survivor's disk. The rest went on. The next job got the failed hosts, gave the others up, and simulated their steps again.
- **Cause.** Only the job's own process noted the run's attempts, and it dies with the first host. The guard for that knew just one shape of the fault: the first host alone.
- **Fix.** The control hosts note each attempt in the shared state folder, and a takeover leaves alone any disks that are behind those notes. It costs three more watchers of the run, and an empty file for each recovery.
- **Not built.** To doubt every set of hosts that the absent ones could have done without would end the takeover after an ordinary kill, whenever a job gets one holder of each pair.
- **Limit.** A note follows its attempt's start by a moment. If every control host fails in that moment, or none can write to the shared folder, only the older guard is left.
- **Test.** `test_a_host_that_failed_when_no_job_watched_is_known_to_be_behind` in `tests/cluster/test_job_copies.py`.
