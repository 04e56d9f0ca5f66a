# A finished gang failed if one rank worked on for 30 s

**Found by** an independent test of gangs.

**Cause.** Once a rank had left `main`, the others had 30 s to follow, whether they waited for it or wrote a report.

**Fix.** The launchers pass notices along the tree of fences. The 30 s begin anew whenever a rank on any node computes, reads, writes or sleeps without waiting for another.
Where waits cannot be seen, as with MPI in an inline run, work counts only once all ranks have left their loop over `rank.steps()`.

**Test.** `test_a_rank_may_work_for_long_after_the_others_have_left` in `tests/gang/test_ends_of_ranks.py`.
