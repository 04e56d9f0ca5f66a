# The controller grew with each deleted run

**Found by** an independent test of the storage.

**How it showed.** By about 35 KB for each run.

**Cause.** Nothing reachable grew. But a run's planner had a method of its coordinator, and the controller collects old cycles only after ten million further objects.

**Fix.** The cycle is broken when the run is erased.

**Test.** `test_a_deleted_run_leaves_the_leader_s_memory_without_a_collection` in `tests/simulation/test_storage.py`, which also catches any new cycle.
