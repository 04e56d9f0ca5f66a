# A load that was to be tried again on the same node hung the run

- **Found by** an independent test of the fixes that give a failed load, or a kill, another try.
- **It showed** as `loading the program` for ever, with no error: if the run needed that node's memory, if the other machine had been away, or after kills on the only machine with cores.
- **Cause.** A node tells of a failure once in a generation. Only a running run began a new one for it, and a program loads during the recovery. It usually worked because the node left the crew.
- **Fix.** A recovery begins again if a node on which it has failed is still in its crew. That counts towards the limits for failures and for recoveries.
- **Tests.** `test_nor_does_it_hang_if_the_run_needs_the_memory_of_the_node_that_cannot_load_it` and the next two in `tests/simulation/test_waiting_out_faults.py`.
