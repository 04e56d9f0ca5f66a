# A wrong rare task cost a run its oldest checkpoint

**Found by** a review of the code.

**How it showed.** A node that fails on a rare task, or only now and then, puts all its steps in doubt. The next checkpoint then removed the one that had been kept from before the last good comparison.

**Cause.** Only a checkpoint that was beyond doubt was kept, and none was.

**Fix.** If all are in doubt, the oldest stays.

**Test.** `test_the_last_sound_checkpoint_gives_way_to_no_other` in `tests/client/test_doubts_in_folders.py`.
