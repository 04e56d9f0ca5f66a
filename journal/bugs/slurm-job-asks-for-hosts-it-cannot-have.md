# A job asked Slurm for hosts that it could never be given

- **Found by** a model tester of the operator's tools, on real Slurm.
- **It showed** as a job that stayed in the queue with `BadConstraints`, after it was submitted with `--exclude` or to another partition.
- **Cause.** The job checked only that the earlier hosts were up.
- **Fix.** It leaves out those that are excluded or in another partition. Only Slurm can match features, memory and devices, so each job notes what it asked for, and the next asks for its hosts only if it needs the same.
- **Cost.** A job that was given more memory does not ask, even if the hosts have it. It compares the steps, or ends and names the hosts.
- **Not built.** `sbatch --test-only` would need the whole submission again, and runs the site's submit filters.
- **Test.** `test_a_job_asks_only_for_hosts_that_it_can_be_given`.
