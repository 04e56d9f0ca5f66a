# Another user's long tasks took most of a run's fair share

- **Found by** a model tester of the core.
- **It showed** as 3 cores of a share of 14, beside a run with tasks of 12 s, and as crews that swung.
- **Cause.** On a shared node, a core that idled between two halo rounds was lent for a whole long task, and all the owner's nodes waited. Its demand then fell, so it lost nodes too.
- **Fix.** A run that has its share borrows no core for a task of over 0.25 s and over twice the owner's, while the owner is at work on that node. The same holds for the spare cores that a wide task takes.
- **First attempt.** It went by the task's predicted cost, which is a guess for all the steps that were posted before the first task ended. It now also goes by the run's longest recent task.
- **Cost.** Such cores stay idle between the owner's rounds. A run's very first tasks are not measured yet, and still borrow once.
- **Test.** `test_long_tasks_do_not_borrow_the_cores_that_a_run_leaves_idle_between_short_ones`.
