# A restored ledger repeated a stop from before its backup

- **Found by** a model tester of the operator's tools.
- **It showed** as a running run that was cancelled with no order. The backup had it as cancelled, and it had been stopped over 32 times since.
- **Cause.** A record names only its last 32 orders. So the backup's own stop looked like one that the restored ledger had confirmed.
- **Fix.** An order's number says whether the record that took it may have been a backup. Where the two lists do not overlap, only such an order is repeated. It costs nothing.
- **Mended later.** A stop that was given right after a change of leader, and then backed up, had that mark too. It was still repeated after 32 further stops, until [the register of orders](../orders.md) replaced those numbers.
- **Test.** `tests/simulation/test_old_orders.py`.
