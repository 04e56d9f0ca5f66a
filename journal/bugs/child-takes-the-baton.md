# `system()` before `lockstep_init` hung ranks that share a core

**Found by** an independent test of gangs.

**Cause.** Every program below a rank took the rank's baton as it loaded, since the executable may lie behind a script. After a short command, the baton belonged to a dead process.

**Fix.** A process that is linked with MPI, or calls `lockstep_init`, claims the baton, and no other takes it while that one lives. A baton whose holder has died is taken back.

**Test.** `test_a_command_before_the_first_step_leaves_the_core_to_the_ranks` in `tests/gang/test_ends_of_ranks.py`.
