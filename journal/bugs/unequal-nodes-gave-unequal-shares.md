# Nodes of unequal size gave users unequal shares

- **Found by** a model tester of the core.
- **It showed** on four nodes of 8 cores and four of 2: the first user kept 32 cores and the second 8, and the status told both that they had 20.
- **Cause.** The queue turned a share into a number of average nodes, and the packing picked that many without counting their cores. The same average capped a run's demand.
- **Fix.** After packing, a run that is short of cores trades its smallest node for a larger one, idle or another run's, while its gain clearly outweighs the other's loss. Numbers of nodes stay the same, so equal nodes see no change. A run's partitions now also stay on a node that it gives up until enough of its other nodes have loaded the program to hold them.
- **Cost.** Each trade loads a program on up to two nodes. A run that already has nodes trades only once this leader has seen it save a step, not for 30 s after one of its nodes has healed, and not for a node with less memory. An idle node that was slow in the last ten minutes is not traded for.
- **Tried in vain.** A model tester broke two parts of the first fix. A trade to a node with room for six snapshots failed a run whose unsaved blocks were larger. And admitting runs by the cores of the largest nodes kept a sweep queued beside idle nodes.
- **Mended later.** Where the nodes with more cores also had more memory, the run that had them kept them. A trade now goes by its [measured peak](../seating-by-memory.md). Test: `test_users_get_equal_cores_where_the_larger_nodes_have_more_memory`.
- **Test.** `tests/sharing/test_unequal_shares.py`.
