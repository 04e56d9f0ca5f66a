# `MPI_Comm_create_from_group` hung with Open MPI, and `MPI_Publish_name` crashed

**Found by** an independent test of what we assume of MPI.

**Cause.** The launcher did not answer those requests.

**Fix.** A new group needs only a number, which each of its nodes derives from its name, its members and how often it was made. The answer must list the members too, or PMIx's client fails.
Calls that are meant to meet other jobs now fail the run at once, by name. Serving them would take a directory across nodes.

**Tests.** `test_some_ranks_make_communicators_from_a_group` and `test_a_name_cannot_be_published` in `tests/gang/test_mpi_calls.py`.
