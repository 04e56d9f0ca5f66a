# A branch restarted `msd` in silence

- **Found by** a model tester of the operator's tools.
- **It showed** in a branch with `keep_counting` of a run that an earlier release had begun.
- **Cause.** Such a run has its starting points only in the analysis's carried state, which no snapshot holds.
- **Fix.** A run with `keep_every` has kept step 0, from which such a run counts, so the branch takes them from that snapshot if it lies beside the input. Otherwise its first lines say from which timestep `msd` counts.
- **Test.** `tests/apps/md/test_md_branch_origins.py` and `tests/apps/md/test_md_displacement.py`.
