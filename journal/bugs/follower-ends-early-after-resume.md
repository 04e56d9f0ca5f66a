# An iteration ended early without an error

**Found by** a model tester of the clients.

**How it showed.** A slow reader got 8 of 40 results after a pause and a resume.

**Cause.** The feed ended by a status from before the batch, and the caller judged by a later one.

**Fix.** The feed decides after the batch, and keeps the status by which it decided.

**Test.** `test_a_slow_reader_gets_the_steps_of_a_resume_that_it_slept_through` in `tests/client/test_fetching_truly.py`.
