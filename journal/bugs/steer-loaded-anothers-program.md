# `steer` loaded another user's program without `--trust`

**Found by** an independent test of the clients.

**How it showed.** Bob submitted Ada's checkpoint, and steered that run. Her program then ran on his machine, under his account. So did `submit --from --steering`, if the cluster did not know her run.

**Cause.** A program was taken to be that of the run's owner.

**Fix.** `submit --from` without a file marks the bundle as foreign, unless the cluster shows that a run of the same user had this very program. The mark is the zip file's comment, so it passes into later checkpoints, and no record changes. A resume with the file takes it away.
The checkpoint's own word, or the owner of its files, would prove nothing: anybody can write one, and a copy belongs to whoever made it.

**Cost.** Your own checkpoint on another cluster also needs `--trust` to be steered, unless you name the file. A run that an earlier release began has no mark.

**Test.** `test_a_program_from_anothers_checkpoint_is_loaded_here_only_with_trust` in `tests/cluster/test_access_rules.py`.
