# A new reader could be denied a result that others had seen

- **Found by** a model reader of the project's own records.
- **It showed** after the loss of a disk or of the ledger.
- **Cause.** A read ended at the count of published steps, although the record might lack some.
- **Fix.** No read ends while the record is known to be incomplete. **Open:** a backup looks current until a node that knows more is up.
- **Test.** `test_a_restored_ledger_does_not_deny_results_that_were_seen` in `tests/simulation/test_open_faults.py`, which is expected to fail.
