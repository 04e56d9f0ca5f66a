# A run that was losing nodes blamed its program

**Found by** a model tester of the dashboard.

**How it showed.** After another user came, a run's status said `uneven load` for most of a minute, and advised more partitions.

**Cause.** The verdict came from figures that included the nodes that it was leaving.

**Fix.** The status says that the run is handing nodes over, and then that it is measuring again.

**Test.** `test_a_run_that_is_losing_a_node_says_so_and_does_not_blame_its_program`.
