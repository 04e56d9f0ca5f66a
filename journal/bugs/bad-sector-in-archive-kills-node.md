# One bad sector in an archive kept its node down

**Found by** a model tester of the core.

**How it showed.** With zeros in the `progress` page of one finished run's database, the vault died at every start. A flipped bit in its format number or its schema did the same.

**Cause.** That table and that number have no checksum, and only three of SQLite's errors counted as damage.

**Fix.** The table is no longer used: a keeper lists its few recent results, and counts its large files when it first takes a copy. An unknown format is damage, and so is every error that is not about I/O or locks. A later release is recognised by the run's record, which has a checksum. One unreadable file of a register no longer stops a vault either.

**Test.** `test_a_keeper_gets_over_any_damage_to_its_database`, and the last two tests of `tests/vault/test_vault_at_rest.py`.
