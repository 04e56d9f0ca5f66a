# The automatic checkpoints deleted a user's own

- **Found by** an independent test of the operator's tools.
- **It showed** two periods after `lockstep checkpoint RUN DIR/RUN`, with `DIR` as the cluster's folder of checkpoints.
- **Cause.** The nodes took every older `step-*` there for one of theirs.
- **Fix.** They mark theirs, and delete no other. A user who asks for the same step takes the mark off.
- **Cost.** The two or three that 0.10.0 has left for a run stay until someone removes them. A Slurm job still prunes all of its own folder.
- **Test.** `test_a_checkpoint_that_a_user_has_written_there_stays` in `tests/cluster/test_shared_checkpoints.py`.
