# A takeover gave up hosts of its own job

- **Found by** a model tester of the operator's tools.
- **It showed** as lost steps after a cut of 8 s.
- **Cause.** Every silent node was given up.
- **Fix.** Only hosts outside the job are, and those that Slurm has taken out of it.
- **Test.** `test_a_takeover_waits_for_a_host_of_its_job_that_is_silent_for_a_while` in `tests/cluster/test_job_copies.py`.
