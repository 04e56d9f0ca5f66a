# `msd` began again when it was switched on at a resume

- **Found by** a model tester of `md`.
- **It showed** as 0 in place of 0.23.
- **Cause.** A step that does not measure drops the starting points, and every atom then counted as new.
- **Fix.** They are taken from the snapshot's `starts`. Without those, `msd` and `displacement` are NaN.
- **Test.** `tests/apps/md/test_md_displacement.py`.
