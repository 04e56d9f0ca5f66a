# A third machine without partitions did not judge

**Found by** repeats of `test_tasks_that_move_spoil_only_steps_that_are_named` on crowded CPUs. One of 21 failed.

**How it showed.** A run on three machines took a sick node's numbers, warned that "no further machine can judge", and succeeded.

**Cause.** Only the owners of partitions were asked to repeat a task, and the third machine's had moved away.

**Fix.** If there is only one other owner, a node of the run on a third machine breaks the tie.

**Limit.** A gang's probe still has only the votes of nodes with ranks.

**Test.** `test_a_third_machine_judges_although_it_has_no_partition`.
