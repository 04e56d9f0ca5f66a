# A queued run waited for nodes that had long been replaced

**Found by** model testers of the core and of the operator's tools.

**How it showed.** Two keepers died one after the other, or the arbiter was drained and one keeper died. The run had never started, and yet needed `drain --give-up`.

**Cause.** Until its first attempt, a run's voters were all its keepers so far and its first arbiter. Nothing replaced them. Simply dropping one would let a restored ledger miss an attempt.

**Fix.** When such a voter is gone or draining, the run goes through the search of a stopped run, which fences the old voters and gives it a layout on its keepers. From then on its voters are renewed like any other run's. A draining arbiter waits for that. At first this let such a run skip the check of free disk, which took any attempt for a start; that check now goes by saved steps.

**Test.** `test_a_queued_run_starts_after_its_keepers_have_died_one_by_one` and `test_a_queued_run_does_not_wait_for_its_drained_arbiter`.
