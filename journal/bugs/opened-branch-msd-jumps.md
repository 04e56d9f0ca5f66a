# `msd` jumped in a branch that opened a face

- **Found by** a model tester of `md`.
- **It showed** as 4.35 in place of 0.54.
- **Cause.** The atoms lost their image flags along that axis, and their starting points did not follow.
- **Fix.** The starting points move by the same box lengths.
- **Test.** `tests/apps/md/test_md_displacement.py`.
