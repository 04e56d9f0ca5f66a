# An added stage could give another run

- **Found by** a model tester of `md`.
- **It showed** as other last digits, or a stop, after a stage with a barostat or `deform` was added.
- **Cause.** The default grid left room for all stages, and a run keeps its grid.
- **Fix.** No stage has a say in the grid, not even the first, which may get more steps. That became possible once [partitions could be narrow](shrinking-box-stops-md.md).
  A new run with a barostat or `deform` may so get a finer grid than in 0.4.0, and other last digits.
- **Test.** `tests/apps/md/test_md_shrinking.py`.
