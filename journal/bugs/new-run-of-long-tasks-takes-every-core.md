# A new run of long tasks took every core of the cluster

- **Found by** a model tester who recorded several users' runs under faults.
- **It showed** as 8 cores of a share of 18 for a run of short tasks, once another user had submitted tasks of an hour.
- **Cause.** A task that had never been measured counted as 20 ms, so it could borrow any core that idled between halo rounds.
- **Fix.** Towards other runs it counts as endless. So a run borrows none of their idle cores for tasks that were posted before the first of their name had ended.
- **Test.** `test_nor_do_tasks_that_have_never_ended` in `tests/sharing/test_turns.py`.
