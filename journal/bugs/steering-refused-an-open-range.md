# `steer` refused an open range

**Found by** an independent test of the clients.

**How it showed.** `show.energy=[-3.4, inf]` could not be recorded, nor be swept.

**Cause.** JSON has no infinity.

**Fix.** `steering.json` has it as `1e999`, and a sweep names it as a kind of value. NaN is still refused.

**Test.** `test_a_change_may_be_infinite_but_resets_only_what_was_steered` in `tests/client/test_going_on.py`.
