# A cancel during the upload was undone

**Found by** a model tester of the clients.

**How it showed.** The run started although `cancel` had succeeded.

**Cause.** A submission ended with a plain `Resume`.

**Fix.** That request is marked as the first, and is refused for a cancelled run.

**Test.** `test_a_run_that_is_cancelled_while_it_uploads_does_not_start` in `tests/client/test_fetching_truly.py`.
