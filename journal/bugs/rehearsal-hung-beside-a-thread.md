# A script's start hung in a client with other threads

**Found by** a full run of the tests on a crowded machine, once.

**How it showed.** The child that rehearses a script waited for good in `MPI_Init`. Its stack ended in UCX's `ucm_event_enter_exclusive`, and that lock counted one reader.

**Cause.** As MPICH's library loads, UCX patches `mmap`, `munmap` and `madvise` to take that lock for reading. If another thread is inside one of them at the fork, the child inherits a reader that never leaves. A thread that holds the lock on purpose hangs the child every time. One that only maps memory in a loop did not, in 12 forks, so the window is small.

**Fix.** A client loads the library with `UCX_MEM_EVENTS=no`, and the child then starts even beside a held lock. Nodes keep the hooks, which InfiniBand's cache of registrations needs.

**Limit.** This covers MPICH's wheel, unless something else has loaded it first.

**Test.** `tests/apps/lammps/test_lammps_beside_threads.py`.
