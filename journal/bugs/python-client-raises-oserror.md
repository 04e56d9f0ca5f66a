# The Python client raised `OSError`

**Found by** a model tester of the clients.

**How it showed.** A place that could not be written gave no `LockstepError`.

**Cause.** Only the command line converted the error.

**Fix.** Both use `own_errors`, whose error is of both classes.

**Test.** `test_a_place_that_cannot_be_written_gives_an_error_of_lockstep` in `tests/client/test_fetching_truly.py`.
