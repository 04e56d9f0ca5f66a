# `MPI_Comm_create_from_group` could hang under Open MPI

- **Found by** a run of the tests on crowded CPUs, in which `test_some_ranks_make_communicators_from_a_group` met its timeout.
- **It showed** as two ranks on different nodes that waited for each other in `ompi_comm_activate`, with nothing unread on their connection.
- **Cause.** PMIx's construction of a group is a barrier, but each node answered its own ranks at once. So a rank could send on the new communicator while the group's first rank was still inside an earlier call of MPI. Open MPI 5.0.11 never delivers that message. The reverse order does no harm, and so a first attempt to reproduce it passed.
- **Fix.** The group's nodes meet before any of them answers (`worker/gang/mpi/meetings.py`). They use the launchers' notices, since a fence needs every node.
- **Test.** `test_a_rank_may_come_late_to_such_a_group`, which hung every time without the fix.
