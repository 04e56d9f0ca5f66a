# A false array under `run_ended` ended the run

**Found by** an independent test of the clients.

**How it showed.** `run` exited with 0 after 5 of 20 steps. A review also found that `run_failed=True` was ignored.

**Cause.** `[false]` is a list that is not empty.

**Fix.** `run_ended`, `keep_snapshots` and `run_failed` ask if any of their elements is true.

**Test.** `tests/client/test_what_a_result_asks.py`.
