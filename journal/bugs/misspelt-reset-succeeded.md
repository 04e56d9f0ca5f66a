# A misspelt `--reset` succeeded

**Found by** a reading of the code.

**How it showed.** The setting stayed steered.

**Cause.** The program checks only what is left after a reset.

**Fix.** `steer` refuses to reset a key that no change of the run has named. A reset with `--from-step` is not checked: it may be given before the change that it is to end.

**Test.** `test_a_change_may_be_infinite_but_resets_only_what_was_steered` in `tests/client/test_going_on.py`.
