# A job that another job submitted took itself for that job

- **Found by** a model tester of the services.
- **It showed** as a TIMEOUT without a last checkpoint, and as no requeue when the first host failed.
- **Cause.** `sbatch` passes on the array's ids and the restart count, and Slurm never clears them.
- **Fix.** The job takes them from `scontrol show job`, and hands them to its sentinels. If Slurm does not answer then, the environment still counts.
- **Test.** `test_a_job_does_not_take_itself_for_the_one_that_submitted_it` in `tests/cluster/test_job_copies.py`.
