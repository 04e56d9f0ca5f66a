# A wide task that hangs once holds its run up for good

- **Found by** the seeds 901301 and 911277 of `--sick`. Seed 58 met it later.
- **It showed** as a run without further results, beside idle nodes.
- **Cause.** Only tasks of one core were [started elsewhere](../hung-tasks.md) when they are overdue.
- **Fix.** A wide task is raced too, on a node where its run holds no core. That second run ends as soon as the node has work of its own.
- **Test.** `test_a_wide_task_that_hangs_once_holds_no_run_up` in `tests/simulation/test_open_delays.py`.
