# An independent gang with MPI hung if it had more ranks than cores

**Found by** an independent test of gangs.

**How it showed.** In C it hung in step 0, and in Python in `MPI_Finalize`.

**Cause.** Such ranks queued for a core until another had ended its turn. But they do wait for each other outside their steps.

**Fix.** Ranks that have initialised MPI, or have links, share cores by the baton like any others.

**Test.** `test_independent_ranks_may_use_mpi_outside_their_steps` in `tests/gang/test_ends_of_ranks.py`.

**Cost.** Within a node, such ranks no longer move to whichever core is free. Replicas of scripts still do.
