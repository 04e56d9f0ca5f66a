# The leader's moves overfilled a node

**Found by** a model tester of the core.

**How it showed.** Seven hot partitions got a node each, and the other 25 went to the eighth, which ran out of memory and failed the run.

**Cause.** A cut looked at costs and rates only.

**Fix.** Every new layout is fitted to the nodes' memory, at six snapshots: a node that would be too full gives up its cheapest partitions. A move that no longer gains anything is dropped. So a run that fills its nodes' memory is balanced less well.

**Test.** `tests/scale/test_memory_limits_moves.py`.
