# A lone user was told that the run had changed during a `steer`

- **Found by** an independent test of the clients.
- **It showed** as "has changed while the settings were checked".
- **Cause.** The run passed the step of an earlier change during the check, so the two came in another order than was checked.
- **Fix.** The client checked again, in the new order. Now that [the newest change wins](older-steer-overrode-a-newer-one.md), the order no longer depends on the step.
- **Test.** `test_a_change_is_taken_if_the_run_passes_an_earlier_one_during_its_check` in `tests/client/test_going_on.py`.
