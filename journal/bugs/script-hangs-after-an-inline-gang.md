# With Open MPI, a script's start hung after an inline gang

- **Found by** a run of the scripts' tests with conda-forge's LAMMPS.
- **It showed** as a rehearsal that waited for good in `MPI_Init`, in a process that had run a `Program` with several ranks inline.
- **Cause.** That gang's PMIx server was never ended. A forked child inherited its state without its thread, and waited for that thread in `PMIx_Get`.
- **Fix.** The server ends with the inline gang. A second one in the same process is still refused, now without a hang.
- **Test.** `test_a_child_starts_open_mpi_after_an_inline_gang` in `tests/gang/test_mpi_calls.py`.
