# A wide task that hangs once holds its run up for good

- **Found by** the seeds 901301 and 911277 of `--sick`. They have since come to pass, and the fault is still there.
- **It showed** as a run without further results, beside idle nodes.
- **Cause.** Only tasks of one core are [started elsewhere](../hung-tasks.md) when they are overdue.
- **Open.** No fix has been tried.
- **Test.** `test_a_wide_task_that_hangs_once_holds_no_run_up` in `tests/simulation/test_open_delays.py`, which is expected to fail. The same story passes with a task of one core.
