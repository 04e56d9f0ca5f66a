# A restored ledger undid a cancel and a resume

**Found by** a model tester of the operator's tools.

**How it showed.** A queued run was cancelled, or given a corrected program. After a restore of the ledger it ran all the same, with the old program.

**Cause.** The backup's record was admitted, and its new generation outranked the keepers' later record.

**Fix.** A record counts users' orders, and that count ranks above the generation. The leader also holds users back while its first nodes are joining, however late they come.

**Test.** `test_a_restored_ledger_does_not_undo_the_cancel_of_a_queued_run`.
