# `analyse` obeyed a function's requests

**Found by** an independent test of the clients.

**How it showed.** With the manual's `melted`, it failed in step 0 for want of `keep_on_request`. A true `run_ended` would have cut it short.

**Cause.** The values went to the new run as orders.

**Fix.** Where files are analysed they get other names.

**Cost.** None.

**Test.** `test_what_a_function_asks_of_a_live_run_is_only_a_value` in `tests/apps/dump/test_a_run_s_past.py`.
