# Intel MPI's sums changed after a fault, and MPICH 3.3 crashed

**Found by** an independent test of what we assume of MPI, and a reading of its sources.

**How it showed.** With Intel MPI, 16 of 20 steps differed after the loss of a host, with exit 0. MPICH 3.3.2 crashed in `MPI_Finalize`.

**Cause.** Intel's reductions follow the hosts, and ignore MPICH's variables. MPICH 3.3 spells some values otherwise, and stops reading its settings at the first that it does not know.

**Fix.** We set `I_MPI_CBWR`, and the variables that turn off MVAPICH's and Cray's sums within a host. Those two could not be run here. A program that is linked with MPICH 3.3 gets that version's spelling.

**Tests.** `test_the_sums_of_intel_mpi_are_made_independent_of_the_hosts` in `tests/gang/test_ordinary_sites.py` checks only the setting. Intel MPI and MPICH 3.3.2 were run by hand, on hosts with networks of their own.
