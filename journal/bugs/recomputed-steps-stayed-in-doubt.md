# Steps that were computed again stayed in doubt

**Found by** an independent test of gangs and sick nodes.

**How it showed.** `submit --from` an earlier checkpoint made all results right, and `verify` still failed.

**Cause.** Moving steps aside left their doubts behind.

**Fix.** The doubts go with them.

**Test.** `tests/client/test_doubts_in_folders.py`.
