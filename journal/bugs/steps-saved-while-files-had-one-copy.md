# A run saved new steps while a dead node's files had one copy

**Found by** an independent test of the stored data.

**How it showed.** After a home's death the run saved 25 steps in the 6 s for which 512 MB had one copy, and its status said only "being checked".

**Cause.** `saving` waited only for pieces and carried state, and the status looked at new homes only for a stopped run.

**Fix.** A recovery notes the keepers and homes that it has lost (`Plan.lost`). No new step is saved until their heirs report their copies, or have searched in vain, or the lost nodes are back with their disks. The status says so.
A running run now replaces a lost home at once, and not with its next step.

**Cost.** See [the decision](../disk-errors.md#costs).

**Test.** `test_no_new_step_is_saved_until_a_lost_home_s_copies_are_made_again` in `tests/simulation/test_disk_errors.py`, and the two tests after it.
