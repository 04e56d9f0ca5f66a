# `partitions = 2 * lockstep.rank_count()` failed the run

**Found by** an independent test of gangs.

**Cause.** On a node, `rank_count` returned the recorded number of ranks, so the arithmetic was applied twice. An elastic gang recorded none at all.

**Fix.** Where the answer differs from the number of ranks, the program's identity records it too, as `rank count`. Identities of stored runs are unchanged.

**Test.** `test_a_program_may_compute_with_the_rank_count` in `tests/gang/test_gangs.py`.
