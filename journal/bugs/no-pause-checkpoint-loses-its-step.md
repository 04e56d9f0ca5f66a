# `checkpoint --no-pause` lost its step

**Found by** a model tester of the clients.

**How it showed.** It failed if a second one began, or if the run ended. The tester of the operator's tools found it too, as two-no-pause-checkpoints-fail.

**Cause.** A run had one hold, taken before the folder's lock and dropped at any stop.

**Fix.** Each folder has a hold of its own, taken under its lock, and a stop keeps it. After a resume the command takes a new one. A killed command's step stays on the disks until the same command, a resume, a delete or a lack of room.

**Test.** `test_a_step_is_held_through_another_checkpoint_and_the_end` in `tests/client/test_fetching_truly.py`.
