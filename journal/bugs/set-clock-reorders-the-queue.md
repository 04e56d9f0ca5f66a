# A leader whose clock was behind reordered the queue

**Found by** a model tester of the core.

**How it showed.** A new run overtook its user's queued runs, and running runs' wall time stood still.

**Cause.** Both were taken from the leader's wall clock.

**Fix.** Neither goes back behind what the records say.

**Test.** `test_a_clock_that_is_behind_changes_neither_the_queue_nor_a_run_s_time`.
