# A checkpoint dropped the steps in doubt

**Found by** an independent test of gangs and sick nodes.

**How it showed.** A run from the checkpoint of a spoilt run ended at 240.15 in place of 240, and `verify` called it sound. `lockstep run` also ended with 0 over such steps, and two later automatic checkpoints took the place of the last sound one.

**Cause.** Doubts lay only in the run's record and its output folder.

**Fix.** A checkpoint has the doubts about the steps up to its own, and a run from it inherits them. Doubts that come later are entered in the earlier checkpoints of the same folder, and `submit` also asks the cluster for them. The newest checkpoint from before the last good comparison is not removed. Commands that compute a run to its end fail over outvoted steps.
A copy of a checkpoint that was made before the node was found out, and is submitted to another cluster, cannot know.

**Test.** `tests/client/test_doubts_in_folders.py`, and the last test of `tests/simulation/test_doubts.py`.

**Cost.** Checkpoints have format 2. A folder may hold three in place of two.
