# A resume claimed snapshots that nobody had kept

**Found by** an independent test of the clients.

**How it showed.** After `kill -9`, a resume with `keep_every = 1` reported up to three snapshots as lost, and the run could never end well. A new `keep_on_request` did the same in the simulation.

**Cause.** The new settings began at the first step that the ledger called unpublished. The recovery then published results that the dead attempt had stored, under its own settings.

**Fix.** They begin after those results. The record notes the `keep_on_request` of the attempt that last ran.

**Cost.** None.

**Test.** `test_a_resume_keeps_no_snapshot_of_the_results_that_it_takes_over` in `tests/simulation/test_steering.py`.
