# One machine's lack of memory, or its emptied `/dev/shm`, failed the run

- **Found by** an independent test of the core.
- **It showed** as a run that failed on one host of four, where no other was tried.
- **Cause.** `MemoryError` counted as a lack of room for blocks, and a missing folder in memory as the program's mistake.
- **Fix.** A `MemoryError` that the arena has not caused may be the machine's. So may any `OSError` of the launcher itself, and any failure of ranks whose folder has gone. Each gets a second machine.
- **Test.** `tests/worker/test_one_machine_s_faults.py`.
