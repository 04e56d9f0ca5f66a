# A job failed under `sbatch --export=NONE`

**Found by** a review of the ways to submit a job, and shown on a real Slurm.

**How it showed.** `srun ended: ... Exited with exit code 2`, before any host had started.

**Cause.** Where Slurm cannot read the login environment, such a job has no `PATH`. The script's shell has a default, but does not export it, and Slurm then cannot find the step's `sh`.

**Fix.** The step names `/bin/sh`, and the script exports the shell's `PATH` for what tasks start.

**Test.** `test_a_job_without_a_path_hands_the_shell_s_on_and_needs_none_for_its_step` in `tests/cluster/test_job_wishes.py`.
