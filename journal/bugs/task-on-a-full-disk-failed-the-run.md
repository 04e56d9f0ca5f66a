# A task that met a full disk failed its run

**Found by** an independent test of the storage.

**How it showed.** The run failed after two machines, or at once if the error had no number, as that of `numpy.save`.

**Cause.** The check of the disk that precedes every failure passed over a lack of room.

**Fix.** Every 5 s, while the disk has room, the agent notes how much is free and how many bytes the run's processes have written (`node/disk_use.py`). If a task fails on a disk below its floor, and they have written under a quarter of that room since, the run waits for room and recovers. Otherwise the failure counts as before.
The count includes writes to any other file, so it errs towards failing. It misses `fallocate` and mapped files: a task that fills the disk through those waits, and the status says that the disk is full.

**Failed attempts.** The first fix excused every failure on a full disk. An independent test then let a task fill the disk itself, and that run waited for ever.
The second decided on each node alone. A task filled a disk that two nodes shared, and its second try, on the other node, wrote nothing and was excused. So the leader excuses no step that has already failed without an excuse.

**Test.** The first two of `tests/faults/test_tasks_on_full_disks.py`.
