# After one lost result, no snapshot was deleted again

**Found by** a model tester of the core.

**How it showed.** A lone machine had published, and an earlier result was lost. The disks filled with snapshots, and the run stood still.

**Cause.** Snapshots were kept until both keepers had every result without a gap, and the gap could never be filled.

**Fix.** A keeper also counts as complete once it has asked every node that is up, in vain.

**Test.** `test_snapshots_are_deleted_again_although_a_result_is_lost_for_good`. On real processes: `tests/faults/test_older_results.py`.
