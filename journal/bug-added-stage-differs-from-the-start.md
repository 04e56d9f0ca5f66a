# An added stage can give another run (open)

- **Found by** a model tester of `md`.
- **It showed** as other last digits, or a stop, after a stage with a barostat or `deform` was added.
- **Cause.** The default grid leaves room for all stages, and a run keeps its grid.
- **Fix.** None. A grid from the first stage alone would stop runs that now finish, since the analysis sees only the next partition. That limit must go first.
- **Test.** `tests/md/test_md_open_faults.py`, expected to fail.
