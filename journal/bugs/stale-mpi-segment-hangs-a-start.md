# A script's start could hang for good

- **Found by** a test of batch jobs, which once printed nothing for four minutes.
- **It showed** before the script's rehearsal had ended. It did not recur in 663 such starts.
- **Cause.** MPICH names its shared memory by the process's id. A process that is killed during `MPI_Init` leaves that file, and a later process with the same id waits for it for good. That is shown by planting the file. The machine had eleven such files and 32,768 ids, but the hung process itself was not seen. Forks beside threads and claims on kernels were the first guesses.
- **Fix.** A process removes the segments with its own id before it starts MPI, too. A confined one looks in its run's folder, where it makes them.
- **Test.** `tests/apps/lammps/test_lammps_stale_segments.py`.
- This may also be the hang that was seen with conda-forge's LAMMPS.
