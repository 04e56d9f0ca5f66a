# A job did not say why its host could not start

- **Found by** a model following the manual.
- **It showed** without etcd, as two minutes of waiting and then "no controller leads".
- **Cause.** Under Slurm a host that does not run counts as one that has yet to begin.
- **Fix.** A launcher leaves its error in its folder, where the job's check finds it.
- **Test.** `test_a_host_that_cannot_start_says_why_at_once` in `tests/cluster/test_batch_job.py`.
