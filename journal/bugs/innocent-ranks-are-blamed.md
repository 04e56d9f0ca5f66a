# A rank's exit was blamed on the network, or on other ranks

**Found by** an independent test of gangs.

**How it showed.** After one rank's `exit(0)`, a run on four hosts recovered a hundred times and set healthy nodes aside. With Open MPI, `exit(3)` became another rank's "code 14".

**Cause.** An exit closes connections. Each node reported what it saw, and the first report to arrive counted.

**Fix.** A launcher tells the others when a rank has failed, or has exited without `MPI_Finalize`, with all its connections whole.
The failure of a rank that has lost a connection waits a second for such a notice, and then leaves the verdict to that node. Resets no longer count for a rank that has finalized.

**Test.** `test_on_several_hosts_the_rank_that_exits_is_blamed` in `tests/gang/test_ends_of_ranks.py`.

**Cost.** Where a true reset ends a rank, the recovery begins a second later.
