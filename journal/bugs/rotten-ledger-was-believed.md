# A bit that rotted in the ledger was believed

**Found by** an independent test of the core.

**How it showed.** One bit of a paused run's record was flipped in one member's database. With 79 published steps for 15, the nodes took the record over and deleted the saved state. With another steering value, the run went on without an error. With another phase, every controller crashed.

**Cause.** Neither etcd's data pages nor SQLite's have checksums, and the values had none either.

**Fix.** Controllers wrap each value with a checksum that covers its key. One that reads a damaged value removes all of the cluster's keys in one transaction, so the rules for a lost ledger apply.

**Rejected.** To drop only the damaged key leaves a record without its plan, or a term without its lease. To remove the keys one by one, each on the condition that the damage is still there, splits etcd: each member judges the condition on its own data.

**Limits.** A value of an earlier release stays bare until it changes. Rot in the few bytes of a key that name its namespace and its kind [hides that key](rotten-key-hides-a-plan.md).

**Test.** `tests/ledger/test_damaged_ledger.py`, and on real processes `tests/faults/test_rotten_ledger.py`.
