# A resume could succeed and leave its run to pause

**Found by** a review of what the simulation's checker of orders excused.

**How it showed.** A restored ledger takes an older pause between the client's look at the run and its resume. The resume is confirmed, and the run stops.

**Cause.** A run that is about to stop ignores a resume, and the client waited for that stop only if it had seen it coming.

**Fix.** The client also looks at the reply, and repeats the resume unless the pause is the later order.

**Test.** `tests/client/test_resume_meets_a_pause.py`.
