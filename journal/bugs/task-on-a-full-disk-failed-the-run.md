# A task that met a full disk failed its run

**Found by** an independent test of the storage.

**How it showed.** The run failed after two machines, or at once if the error had no number, as that of `numpy.save`.

**Cause.** The check of the disk that precedes every failure passed over a lack of room.

**Fix.** A failure on a disk that is below its floor is not believed. The node stops the program, which frees its scratch folder, and loads it again when there is room. That holds once in a step, so a task that fills the disk itself still fails. So does one that meets another full file system, of whose room the node knows nothing.

**Test.** `tests/faults/test_tasks_on_full_disks.py`.
