# A restored ledger replaces a result that a reader has seen

- **Found by** an independent record of clients under faults. 0.9.0 and 0.9.1 have it.
- **It shows** if only one keeper has heard of the last result, that keeper goes off, and the ledger is restored from a backup of the same step. The result is computed again. A random program publishes other bytes, and so does a deterministic one after a `steer` or `resume` in that time.
- **Cause.** Stored results were kept only for a stale record. For an inherited one, readers waited for the step, but nothing held its bytes. Orders did not heed that doubt either.
- **Fix.** [A new leader keeps every stored result that no witness rules out.](../keeping-results.md#which-results-a-recovery-keeps)
- **Test.** `tests/simulation/test_kept_results.py`.
