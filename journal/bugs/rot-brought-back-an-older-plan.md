# Rot in the name of a plan brought back the plan before it

**Found by** an independent test of [the check for hidden keys](rotten-key-hides-a-plan.md), which flipped one bit in a stopped cluster's etcd file.

**How it showed.** The run failed as if it had two histories, or hung, and `verify` called sound output damaged.

**Cause.** etcd stores each revision with the key's name, and keeps up to a minute of them. If the newest one's name rots, the one before counts again, and its checksum is right. The record only asked that some plan exist.

**Fix.** The ledger's copy of a record names the digest of its plan's bytes. Another plan beside it is damage, as a missing one is, so the nodes rebuild the ledger. That also catches an older record beside a newer plan.
An older record beside its own plan is like a backup, which leaders allow for. The digest is no field of `RunRecord`, so nothing changes for nodes and clients.

**Limit.** A record of 0.9.0 or earlier has no digest until it next changes.

**Tests.** `test_an_older_revision_that_etcd_shows_for_a_rotten_one_is_noticed` and the one after it, in `tests/ledger/test_damaged_ledger.py`.
