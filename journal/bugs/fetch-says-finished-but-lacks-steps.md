# `fetch` said finished with steps missing

**Found by** a model tester of the clients.

**How it showed.** A run that ended during a fetch gave `finished` beside 44 of 70 steps.

**Cause.** The feed ended at its first goal, and the summary took the newest status.

**Fix.** Once its status says that the run has stopped, a feed goes on to the last published step, and its status stays as it was when it ended.

**Test.** `test_a_run_that_ends_during_a_fetch_is_fetched_to_its_end` in `tests/client/test_fetching_truly.py`.
