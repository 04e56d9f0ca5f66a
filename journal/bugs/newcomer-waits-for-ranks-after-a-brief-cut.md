# A node that has just joined a gang gets no rank in time after a brief cut

**Found by** a seed of the simulation, `--elastic --seeds 4002431`. Its steps of 26 s are beyond P5, but steps of 12 s show the same. It is still open.

**How it shows.** A node joins a gang's crew, and is cut off for a second before it has ranks. It analyses at once, and simulates only four or five steps later, as it would have without the cut.

**Cause.** Only a node that was evicted is owed ranks. The leader cannot tell a cut of under 2.5 s from a late report.

**Not tried.** A recovery for every newcomer would meet the 30 s, and repeat work whenever a gang grows.

**Test.** `test_a_node_that_has_just_joined_a_gang_simulates_in_time_after_a_cut_of_a_second` in `tests/simulation/test_returning_in_time.py` is expected to fail.
