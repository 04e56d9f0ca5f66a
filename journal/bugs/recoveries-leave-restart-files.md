# Each recovery left a restart file behind

On a cluster, ranks that write `at-N` and remove `at-(N-1)` got an `at-N.before-step-M` in `written/` after every fault.

A file that later ranks begin afresh is set aside, in case they took a resume for a new run. Any removal in their first step counted as that. Under `lockstep run`, only a removal during their start does, and that is now the rule for both.
The test of resumed folders had left those names out of its comparison, and no longer does.
