# A resume on fewer nodes failed by chance

- **Found by** resuming a local run of four nodes on two, on a crowded machine. One of three tries ended with "the program does not load on node-003: its process could not be started ([Errno 22] Invalid argument)". Nothing was lost, and the same command could go on.
- **Cause.** The nodes that are left over come back without cores, to offer their copies. Until the recovery has made a new layout, the plan still names them as owners, so they loaded the program if they unpacked it in time. A pool cannot start without a core. One such node was set aside and cost a second recovery, and two failed the run. A host whose `cores` an operator had set to 0 could meet the same.
- **Fix.** A node without cores loads no program.
- **Test.** `test_owners_that_come_back_without_cores_do_not_load_the_program` in `tests/simulation/test_membership.py`. The simulated hosts had never changed their cores.
