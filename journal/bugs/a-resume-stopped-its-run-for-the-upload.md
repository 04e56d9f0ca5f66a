# A resume stopped its run for the upload, and took back the cancels of others

**Found by** an independent test of the core.

**How it showed.** `resume RUN FILE` was killed while it uploaded, and the run stayed cancelled. With Ctrl-C instead, it undid a `cancel` that the operator had been confirmed meanwhile.

**Cause.** The client cancelled, uploaded and resumed. After a failure it resumed whatever had stopped the run, and a second cancel left no trace.

**Fix.** It uploads first, while the run goes on. Its undoing names the version of its own cancel, and the leader refuses it after any other stop. Each cancel gets a version. A kill between the two orders still leaves the run cancelled.

**Cost.** A repeated `cancel` is written to the register.

**Test.** The last three tests of `tests/client/test_overlapping_orders.py`.
