# A checkpoint had the end that a later step had asked for

**Found by** a reading of the code.

**How it showed.** A run from it finished early, although none of its own results asked for that.

**Cause.** A checkpoint of a running run takes the spec of a later record.

**Fix.** `submit --from` drops an end that lies too far beyond the checkpoint's step to have been asked for by then. That also covers the cluster's own checkpoints, and stored ones.

**Test.** `test_a_checkpoint_has_no_end_that_a_later_step_asked_for` in `tests/client/test_going_on.py`.
