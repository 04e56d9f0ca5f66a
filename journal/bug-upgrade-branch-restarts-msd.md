# A branch restarted `msd` in silence

- **Found by** a model tester of the operator's tools.
- **It showed** in a branch with `keep_counting` of a run that an earlier release had begun.
- **Cause.** Such a run has its starting points only in the analysis's carried state, which no snapshot holds.
- **Fix.** They cannot be recovered from the snapshot, so the branch's first lines say from which timestep `msd` counts.
- **Test.** `tests/md/test_md_displacement.py`.
