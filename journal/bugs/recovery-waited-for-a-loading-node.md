# A recovery gave partitions to a node that was still loading

**Found by** an independent test of the core, on real processes.

**How it showed.** A host came back with an empty disk and compiled `md`'s kernels. Another node was cut off for 4 s, and the next result came 37 to 71 s after the heal. The waits of 116, 32 and 50 s in the last release's record look the same.

**Cause.** Only a run's first attempt asked who had loaded the program. Moves and a gang's returns each had their own test, by meters that a recovery clears.

**Fix.** `readiness.can_work` is the one test, by the node's latest report. A recovery places only on such nodes, once they can hold the run and no further one has loaded for 2 s. If they have under half of the cores, as after a power cut, they first wait for as long as a step would take them.
An independent test showed that a new leader took a run of unknown size for empty, and crowded it onto half of its nodes. The record's `peak_bytes` now counts, and a run of unknown size waits for all.

**Test.** `test_a_recovery_does_without_a_node_that_still_loads` in `tests/simulation/test_returning_in_time.py`.

**Cost.** A recovery beside a loading node takes 2 s longer, and that node gets its partitions by a later move.
