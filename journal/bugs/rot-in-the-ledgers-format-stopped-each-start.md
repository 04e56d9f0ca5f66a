# One rotten bit in a local ledger's header stopped each start

**Found by** an independent test that damaged stopped runs at random.

**How it showed.** "has format 8388610, which needs a newer Lockstep", although the nodes could rebuild the ledger.

**Cause.** SQLite's `user_version` has no checksum, and any higher one was taken for a later release's.

**Fix.** One over 127 is damage, and the file is set aside. A lower one may really be a later release's, whose ledger must not be thrown away. So six of the 32 bits still refuse, and the message now says what to do.

**Test.** The last of `tests/ledger/test_damaged_ledger.py`.
