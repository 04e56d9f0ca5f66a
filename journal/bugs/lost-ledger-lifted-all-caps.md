# A lost ledger lifted all caps, and a rotten figure of usage emptied the ledger

**Found by** reviews of the manual and of the design.

**How it showed.** After the loss of the ledger no user had a cap, and nothing said so. Rot in any day's usage caused that loss.

**Cause.** Caps lay only in the ledger, and rot in any value emptied it.

**Fix.** A cap is an order, which every node keeps (settings format 6). The caps of 0.10.0 enter with version 0. A rotten key under `users/` is dropped alone, with a line in the log.

**Cost.** `user cap` needs a quorum, like `drain`.

**Test.** `test_the_last_cap_outlasts_the_ledger` in `tests/simulation/test_caps_and_usage.py`, and `test_a_damaged_figure_of_usage_goes_alone` in `tests/ledger/test_damaged_ledger.py`.
