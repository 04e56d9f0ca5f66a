# A refused steering file left its first changes in the run

**Found by** an independent test of the clients.

**How it showed.** A later plain `run` was steered by them.

**Cause.** The leader got one change at a time, and only it checked their steps.

**Fix.** `continuing.decide` checks all steps, and the resume itself, before the first order. Each change that the leader takes is written to the folder at once.

**Test.** `test_a_refused_steering_file_leaves_nothing_in_the_run` in `tests/client/test_going_on.py`.
