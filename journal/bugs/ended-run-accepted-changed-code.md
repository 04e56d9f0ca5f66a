# A run that had asked to end accepted changed code

**Found by** an independent test of the clients.

**How it showed.** `resume` and a repeated sweep exited with 0, and all results were the old code's.

**Cause.** One compared with the file's steps, and the other learnt of the end only from the folder.

**Fix.** `continuing.decide` is given the record's steps. `resume` with the unchanged file of a finished run now changes nothing and succeeds, as `run` does. So it no longer computes a step beyond a gang's own end.

**Test.** `test_a_run_that_asked_to_end_takes_no_other_code` in `tests/client/test_going_on.py`.
