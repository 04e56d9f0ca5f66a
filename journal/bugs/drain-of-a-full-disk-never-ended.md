# The drain of a node with a full disk never ended

**Found by** an independent test of the core, in which one had not ended after 40 s.

**How it showed.** A full disk paused a run. `lockstep drain` of that node then waited until someone made room, and so did the run.

**Cause.** Partitions leave a draining node at a later step, and no step could be saved.

**Fix.** A run recovers without a draining node whose disk has been full for 20 s, if the node holds some of its partitions and two other machines are in service.

**Tried first.** The recovery came at once. A test of moves then showed that a disk which is full for a few seconds cost a drain work that it would have kept.

**Cost.** That drain repeats the steps that were not saved.

**Test.** `test_a_drain_frees_a_run_from_a_full_disk` in `tests/simulation/test_draining.py`. The test after it shows that nothing changes on two machines.
