# A resume that waited for a pause undid a later cancel

**Found by** an independent test of orders.

**How it showed.** The cancel itself woke it.

**Cause.** It took any stop for the pause.

**Fix.** It fails if the run has been cancelled, or has a new error.

**Test.** `test_a_resume_that_waits_for_a_pause_undoes_no_cancel` in `tests/client/test_going_on.py`.
