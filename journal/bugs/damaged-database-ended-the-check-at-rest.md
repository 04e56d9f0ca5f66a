# A damaged database ended a run's check at rest

**Found by** an independent test of the stored data.

**How it showed.** A rotten stored file stayed for another day, because the head of `results.db` had rotted too.

**Cause.** The first error ended the run's check, and the next pass came 12 to 24 hours later.

**Fix.** An error ends only the copy or the stretch that gave it, and the next pass then comes within ten minutes. A database that is set aside counts as a bad copy.

**Cost.** None.

**Test.** `test_a_damaged_database_keeps_no_other_copy_from_its_check` in `tests/vault/test_vault_at_rest.py`.
