# A copy of a sweep's member took the original's run

**Found by** an independent test of the clients.

**How it showed.** `rate=2`, copied to `rate=100`, finished with steps made with a rate of 2, and the original could not go on.

**Cause.** A member's run was found by the id in `run.json`, which a copy has too.

**Fix.** Each member notes the inode and the path of its folder. One under another name is refused, and left out of `sweep.csv`. On a shared cluster, so is one that has neither. Among the unmarked members of 0.8.0, the first that the sweep lists owns a run.

A first attempt asked only whether the original was still at that path, and a test renamed it. A move to another disk now looks like a copy, so the refusal says how to go on.

The copy of a whole sweep of 0.8.0 on a shared cluster has no marks either. But a member's lock is made before its run is submitted, and no copy keeps the time of its inode. So the first sweep of a later release marks each member whose lock is younger than its run as a copy. A first fix went by the time of the last change, which `chmod -R` renews. That now counts only on file systems without a time of birth, where the refusal says how to go on. Giving each side a run of its own was rejected, since a failed run's saved steps fit no checkpoint.

**Test.** `test_a_copy_of_a_member_does_not_get_its_run` and `test_nor_does_the_copy_of_one_that_has_no_marks_yet` in `tests/client/test_whose_folder.py`.
