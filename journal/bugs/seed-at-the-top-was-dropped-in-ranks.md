# A seed at the top of a gang's file was dropped

**Found by** an independent test of gangs.

**How it showed.** Each rank drew another permutation, so items were doubled and lost.

**Cause.** Every fork seeds `np.random` and `random` anew.

**Fix.** `bundle/seeds.py` notes the generators that the load or `warm_up` has seeded, and each rank takes them back. Workers for tasks do not: they would all draw the same noise, in an order that depends on timing.

**Test.** `tests/gang/test_seeds_of_ranks.py`.
