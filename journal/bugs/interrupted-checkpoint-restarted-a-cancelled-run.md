# Ctrl-C on `checkpoint` left a cancelled run running

**Found by** an independent test of orders.

**How it showed.** The run computed on to its end.

**Cause.** The client resumed it, and paused it only once it ran.

**Fix.** The order carries its own end, as `Resume.to_publish`. A run that somebody cancels meanwhile is not resumed.

**Test.** `test_a_cancelled_run_stops_again_if_its_checkpoint_is_interrupted` in `tests/client/test_going_on.py`.

**Cost.** An optional field in a request.
