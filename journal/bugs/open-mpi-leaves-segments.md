# With Open MPI, each start of LAMMPS left a file in shared memory

- **Found by** a run of the scripts' tests with conda-forge's LAMMPS.
- **It showed** as 502 files `/dev/shm/sm_segment.*` after 20 minutes, each with 16 MiB of length and about 70 KiB in use.
- **Cause.** Open MPI makes a segment and listens on TCP even in a lone process, and only `MPI_Finalize` removes it. A worker or a rehearsal never gets there.
- **Fix.** A process that is no rank of a gang starts Open MPI with the transport `self` alone.
- **Test.** `test_nor_does_it_with_open_mpi` in `tests/apps/lammps/test_lammps_leftovers.py`.
- **Limit.** Open MPI still leaves two empty folders for each such process in the temporary folder.
