# Passing a node to another run killed its tasks

**Found by** a model tester of the core.

**How it showed.** A node without partitions was drained, or given to another user. The tasks that had been shipped to it were killed, and computed again.

**Cause.** It stopped the program as soon as it left the crew.

**Fix.** The plan lists it as finishing until it reports no task, or the steps of those tasks are published. A drain waits for that.

**Test.** `test_a_node_without_partitions_finishes_its_tasks_before_it_is_drained`.
