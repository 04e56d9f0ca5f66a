# `run --steering` exited with 0 on a folder that was steered otherwise

**Found by** an independent test of the clients.

**How it showed.** It said that the folder was complete.

**Cause.** Steering was compared only for an unfinished run.

**Fix.** `continuing.decide` compares it always. `run.json` has the run's steering, since users edit `steering.json` in place.

**Test.** `test_a_refused_steering_file_leaves_nothing_in_the_run` in `tests/client/test_going_on.py`.
