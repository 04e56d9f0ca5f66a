# A lone user was told that the run had changed during a `steer`

- **Found by** an independent test of the clients.
- **It showed** as "has changed while the settings were checked".
- **Cause.** The run passed the step of an earlier change during the check, so the two came in another order than was checked.
- **Fix.** The client checks again, in the new order.
- **Test.** `test_a_change_is_checked_again_if_the_run_passes_an_earlier_one` in `tests/client/test_going_on.py`.
