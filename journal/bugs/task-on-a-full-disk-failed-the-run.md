# A task that met a full disk failed its run

**Found by** an independent test of the storage.

**How it showed.** The run failed after two machines, or at once if the error had no number, as that of `numpy.save`.

**Cause.** The check of the disk that precedes every failure passed over a lack of room.

**Open.** A fix did not believe a failure on a disk that was below its floor, and loaded the program again once there was room. An independent test then let a task fill the disk itself, through its home folder. That run waited for ever, hid its traceback and filled every node's disk, so the fix was undone. A better one must know who has filled the disk.

**Test.** The first of `tests/faults/test_tasks_on_full_disks.py`, which is expected to fail.
