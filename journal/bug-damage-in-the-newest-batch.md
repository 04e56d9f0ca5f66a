# Damage to a segment's newest batch reads as a torn write

- **Found by** a model reader of the project's own records.
- **It shows** if the power fails before a segment's head is written back, and a copy of its last batch also rots. The vault logs the copy as cut short or damaged, and does not report damage to the leader.
- **Cause.** With one fsync for a batch, a confirmed entry that has rotted and an unconfirmed one that was torn can have the same bytes.
- **What it costs.** No saved step. The copy is never used, and is fetched again. The report would only stop the node from being a witness, and a node that has restarted is none anyway.
- **Fix.** **Open, and not built.** Calling every such entry damage would blame a disk for each power cut, which the test of power loss forbids. The other way is a second fsync before every confirmation, and a new format for entries that end out of order.
- **Test.** `tests/vault/test_newest_batch.py`, whose second test is expected to fail.
