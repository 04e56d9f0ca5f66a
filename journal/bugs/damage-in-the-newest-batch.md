# Damage to a segment's newest batch reads as a torn write

- **Found by** a model reader of the project's own records.
- **It shows** if the power fails before a segment's head is written back, and a copy of its last batch also rots. The vault logs the copy as cut short or damaged, and does not report damage to the leader.
- **Cause.** With one fsync for a batch, a confirmed entry that has rotted and an unconfirmed one that was torn can have the same bytes.
- **What it costs.** No saved step. The copy is never used, and is fetched again. The report would only stop the node from being a witness, and a node that has restarted is none anyway.
- **Fix.** **Open.** Calling every such entry damage would blame a disk for each power cut, which the test of power loss forbids.
- **Built, and not kept.** A commit fsynced the entries, and only then marked them whole and fsynced again. A whole entry with bad bytes is then always damage, in the same format. The vault's tests of disk faults passed, and so did this one's. But rot in the entry's own head still reads as a write that never began, so the fault stays. And every commit pays a second fsync: 1,000 empty steps on three nodes took 19.1, 20.9 and 18.5 s, against 16.6, 15.9 and 18.7 s, on a busy machine.
- **Test.** `tests/vault/test_newest_batch.py`, whose second test is expected to fail.
