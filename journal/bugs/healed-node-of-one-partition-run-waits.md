# A healed node got no work from a run with one wide task

- **Found by** a model tester of the core.
- **It showed** as no simulation task on the node within 30 s of its heal, in a run of one partition.
- **Cause.** Wide tasks went only to a node that was due a partition, and a spare had taken the only one.
- **Fix.** A node that has been away gets one wide task in any case. It costs sending that task's inputs once.
- **Test.** `test_a_healed_node_gets_a_wide_task_before_it_has_a_partition` in `tests/simulation/test_long_steps.py`, with no partition left for it.
