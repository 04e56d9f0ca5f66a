# A restored ledger replaces a result that a reader has seen

- **Found by** an independent record of clients under faults. 0.9.0 has it too.
- **It shows** if only one keeper has heard of the last result, that keeper goes off, and the ledger is restored from a backup of the same step. The result is computed again. A random program publishes other bytes, and so does a deterministic one after a `steer` or `resume` in that time.
- **Cause.** Stored results are pledged only for a stale record. For an inherited one, readers wait for the step, but nothing holds its bytes. Orders do not heed that doubt either.
- **Tried.** Searching an inherited record like a stale one while a keeper is silent. Four tests of the simulation then failed, and the run was cut short before it named them. One may be the test below, passing unexpectedly. It was undone, and the bug is **still open**.
- **Test.** `test_a_result_of_which_only_a_silent_keeper_has_heard_is_not_replaced` in `tests/simulation/test_backups.py` is expected to fail.
