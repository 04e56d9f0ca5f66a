# A run waited for a link that broke during a repair

**Found by** a model that rewrote the repair.

**How it showed.** Just after a recovery, the link between a holder and the source of a copy broke. The run waited until it healed.

**Cause.** The leader set the source aside, and with it the only copy.

**Fix.** If a recovery waits for a node that is set aside for its first broken link, the two ends change places, once.

**Test.** `test_a_holder_that_cannot_reach_the_source_of_a_copy_does_not_hold_the_run_up`.
