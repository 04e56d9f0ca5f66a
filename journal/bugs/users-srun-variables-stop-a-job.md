# Variables for a user's own `srun` stopped a job

- **Found by** a comparison of Lockstep's assumptions with Slurm's source.
- **It showed** as a job that started no host under `SLURM_EXACT`, on a real Slurm.
- **Cause.** `srun` also reads options from the environment. Some conflict with Lockstep's, and others label or redirect what the hosts answer.
- **Fix.** Lockstep's own job steps start without those variables. That of `--ntasks-per-gpu` is among them, but was not tried with GPUs.
- **Test.** `test_the_racks_are_the_leaf_switches` in `tests/cluster/test_slurm.py`.
