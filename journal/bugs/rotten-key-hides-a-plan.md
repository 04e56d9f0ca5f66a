# Rot in the name of a ledger key went unnoticed

**Found by** a review of [the checksums](rotten-ledger-was-believed.md).

**How it showed.** A key whose namespace or kind has rotted is simply not read. A record was then loaded with an empty plan, and a term without its lease crashed every standby.

**Cause.** A checksum protects only what is found.

**Fix.** A record and its plan are always written together, and so are the term and the lease. One without the other is damage, once a comparison has shown that no write came between two pages of the read.
Each of the other keys stands alone, so a ledger without it is like a backup. SQLite has every key in its table and its index, and is now checked at the start with `integrity_check`, which compares the two.

**Rejected.** To take unknown keys for damage would empty a ledger for the keys of another cluster whose namespace lies within it. A list of all keys would be one more key for every submit to write.

**Test.** `tests/ledger/test_damaged_ledger.py`. The fault tests' observer of the ledger passed over a damaged record. It now fails, unless the test itself has damaged one.

**An older revision.** An independent test of this fix flipped a bit in the name of a plan's newest revision in etcd's file. etcd then showed the revision before, whose checksum is right, and the run failed as if it had two histories.
[The record now names its plan's digest](rot-brought-back-an-older-plan.md).
