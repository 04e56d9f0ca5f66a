# A keeper's old inventory let the first reader after a restore miss a result

**Found by** an independent test of the clients, on real processes.

**How it showed.** Only one keeper had heard of the last result, and could not reach the controllers. The ledger was put back. A `fetch` in the new leader's first 2.5 s succeeded without that result.

**Cause.** A node repeats to each new leader the inventory from which its attempt began. That lists none of the attempt's results, and was taken for the keeper's answer.

**Fix.** Only an inventory of a later generation than the attempt counts. And a new leader doubts a cancelled record that is not yet settled, like an active one. Only the first leader used to know that such a run had been active.

**Test.** `test_a_keeper_s_inventory_from_before_the_attempt_ends_no_doubt` in `tests/simulation/test_backups.py`. The test after it has the cancel.
