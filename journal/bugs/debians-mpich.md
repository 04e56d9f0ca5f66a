# Debian's MPICH could not cross hosts, and then hung in `MPI_Finalize`

**Found by** an independent test of what we assume of MPI.

**Cause.** We forbade UCX to use TCP, and counted on libfabric, which Debian's build lacks.
With TCP allowed, 2 of 6 runs hung at their end. MPICH 4.0 closes its endpoints and then sleeps in the launcher's barrier, while a later rank's closing waits for its answer.

**Fix.** Between hosts, UCX may use TCP on the node's interface. The preloaded library keeps UCX working during that one sleep. 12 of 12 runs then finished.

**Test.** `test_an_mpich_with_only_ucx_may_use_tcp_between_hosts` in `tests/gang/test_ordinary_sites.py`, with the wheel's MPICH. The hang needs Debian's build, and was checked only by hand.
