# A host could not start again on a full disk

**Found by** an independent test of the storage, as a suspicion.

**How it showed.** `cluster host start` failed with "No space left on device", so the host's copies were out of reach.

**Cause.** Every start wrote the host's settings and keys anew.

**Fix.** They are written only if they differ. A start with new settings still needs room, and so does one whose lock file loses its block to another writer.

**Test.** `tests/faults/test_restart_on_a_full_disk.py`.
