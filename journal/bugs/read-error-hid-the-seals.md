# A passing read error hid a disk's seals

**Found by** a review of the design, and shown by an independent test of the stored data.

**How it showed.** The ledger and all disks but one were put back. That one gave `EIO` for its seals, and a result that a reader had seen was replaced in silence.

**Cause.** An error at the first load counted as an empty list for good. An error in only one of the register's two files gave the older list.

**Fix.** A node gives a search no inventory until it has read both files. It starts them afresh only once a later attempt has begun.

**Cost.** A node whose seals stay unreadable counts as failing until the run has gone on without it.

**Test.** `test_a_search_gets_no_answer_while_the_seals_cannot_be_read` in `tests/vault/test_vault_disk_faults.py`.
