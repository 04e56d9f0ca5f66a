# Ctrl-C during `resume RUN FILE` left a running run cancelled

**Found by** a review of the design.

**How it showed.** An interrupt during the upload did so in a test.

**Cause.** Only a `LockstepError` undid the cancel.

**Fix.** Every exception does, from the moment at which the cancel is sent.

**Test.** `test_ctrl_c_during_an_upload_leaves_the_run_going` in `tests/client/test_going_on.py`.
