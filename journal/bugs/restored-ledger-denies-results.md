# A new reader could be denied a result that others had seen

- **Found by** a model reader of the project's own records.
- **It showed** after the loss of a disk or of the ledger.
- **Cause.** A read ended at the count of published steps, although the record might lack some. A backup looks current until a node that knows more is up.
- **Fix.** No read ends while the record is known to be incomplete, or before the run's nodes have agreed with an inherited record. That takes all but one of three or more machines, or both holders of a piece. The first version let one of two machines vouch, and a tester showed that the other may have gone on with a third. Restarted nodes are believed here, or every power cut would stop all readers.
- **Second fix.** Only one silent machine may have heard of the last results. So while a new leader has not heard from a holder, no read ends before the results that a keeper has stored are published (`recovery/stored_results.py`). [The record keeps them](second-failover-denies-results.md) for later leaders.
- **Cost.** After a change of leader, with two of a run's machines silent, or one of only two, `fetch` writes what it can and then fails with their names.
- **Test.** `tests/simulation/test_backups.py`. The checker of P2 no longer excuses a denial after a lost ledger or disk.
