# A drain after a restore lost to an older order

- **Found by** a model tester, by reading the code.
- **It showed** in the simulation. A restored ledger confirmed a drain, a silent node came back with an older `drain --undo`, and the drained node was in service again.
- **Cause.** Orders are sorted by their leader's epoch, and a restore puts the epoch back. It takes a change of leader after the backup, and that only silent nodes know the older order.
- **Tried.** Sorting by Unix time would make the outcome depend on the controllers' clocks, which nothing else does.
- **Fix.** [A register that a quorum confirms](../orders.md).
- **Test.** `test_a_drain_after_a_restore_outlasts_an_older_order_that_a_silent_node_brings_back`.
