# Variables for a user's own `srun` stopped a job

- **Found by** a comparison of Lockstep's assumptions with Slurm's source.
- **It showed** as a job that started no host under `SLURM_EXACT`, on a real Slurm, and later under `SRUN_OUTPUT`, which came with Slurm 23.02.
- **Cause.** `srun` also reads options from the environment. Some conflict with Lockstep's, and others label or redirect what the hosts answer. `sinfo`, `squeue`, `scontrol` and `scancel` do the same: under `SQUEUE_STATES`, a job never learned that it had lost a host.
- **A first fix** unset ten variables by name. `srun` reads about a hundred, and each release adds some.
- **Fix.** Slurm's commands get only those of its variables that name the site or the job (`cluster/hosts/slurm_variables.py`). What the job was submitted with still holds, since Slurm has that in its record of the job. Not tried with GPUs.
- **Test.** `tests/cluster/test_slurm_variables.py`, and `tests/cluster/test_slurm.py` on a real Slurm.
