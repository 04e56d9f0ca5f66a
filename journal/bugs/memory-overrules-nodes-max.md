# A large run gets more nodes than `--nodes-max` (open)

- **Found by** a model tester, by reading the code.
- **It showed** in the queue alone: a run with a limit of one node got two.
- **Cause.** The queue gives every run enough nodes for six of its snapshots.
- **Not fixed.** Keeping to the limit could exhaust a node's memory. A refusal would stop runs that work today, and a resume cannot change the limit.
- **Test.** `test_a_run_keeps_to_its_nodes_max_whatever_its_size`, expected to fail.
