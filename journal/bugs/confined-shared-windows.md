# `MPI_Win_allocate_shared` failed on a confined cluster

**Found by** an independent test of gangs. While mending it, we found that Intel MPI could not even start there.

**Cause.** Both make files in /dev/shm by their paths, and only `shm_open` was redirected to the gang's folder.

**Fix.** The preloaded library also redirects `mkstemp`, `open` and `unlink` for those two libraries' names.

**Test.** `test_confined_ranks_share_a_window` in `tests/gang/test_mpi_calls.py`.
