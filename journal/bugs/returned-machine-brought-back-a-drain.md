# A machine that returned brought back a drain that had been undone

**Found by** seed 900904 of `--giving-up`.

**How it showed.** A node was given up, and that was undone. After a restore of the ledger to the time between, it ended as drained.

**Cause.** A leader that hears a given-up node turns that into a plain drain. It did so with a new version, which outranked the `--undo` that it did not know.

**Fix.** It marks the same decision (`Decision.is_back`), which then outranks nothing but itself.

**Test.** `test_a_machine_that_returns_to_a_ledger_that_has_given_it_up_brings_back_no_drain` in `tests/simulation/test_missed_orders.py`.
