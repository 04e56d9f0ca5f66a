# A run failed between an installation and the cluster's restart

**Found by** a model tester of upgrades.

**How it showed.** A run that was submitted after `pip install` and before the restart failed with "was installed after the node had started".

**Cause.** That counted as a failure to load, and two machines with the same failure end a run.

**Fix.** The run now waits, with that reason, until a node has restarted or joined. Trying again every 10 s would have failed it after 15 minutes, for recovering too often.
Nobody restarts the cluster of a local run or a Slurm job, so there it still fails.

**Test.** `test_a_run_waits_for_the_restart_after_an_installation` in `tests/simulation/test_releases.py`.
