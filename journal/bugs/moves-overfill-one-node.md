# The leader's moves overfilled a node

**Found by** a model tester of the core.

**How it showed.** Seven hot partitions got a node each, and the other 25 went to the eighth, which ran out of memory and failed the run.

**Cause.** A cut looked at costs and rates only.

**Fix.** Every new layout is fitted to the nodes' memory, at six snapshots: a node that would be too full gives up its cheapest partitions. A move that no longer gains anything is dropped. A tester then showed two more ways: carried state now counts as well, and the queue takes no node from a run whose measured bytes need it. So a run that fills its nodes' memory is balanced less well.

**Test.** `tests/scale/test_memory_limits_moves.py`.
