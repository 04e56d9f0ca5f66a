# After a restore, a checkpoint of the abandoned steps stayed the newest

**Found by** a review of the code.

**How it showed.** A whole cluster is put back to a backup, and its shared folder is not. `submit --from` the run's folder took the highest step, although the run had since written checkpoints of another history.

**Cause.** A new checkpoint set aside only one of the very same step.

**Fix.** The keeper notes the later ones, and renames them to `superseded-*` once the leader has recorded its own as the latest. That record comes after the note, so a keeper that was merely late renames nothing.

**Test.** The last of `tests/cluster/test_shared_checkpoints.py`.
