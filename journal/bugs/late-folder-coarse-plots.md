# A folder that begins late had coarse plots

- **Found by** a model tester of the dashboard.
- **It showed** as 8 points for 82 steps.
- **Cause.** Stretches were sized by the step number, and not by the count of steps.
- **Fix.** They count from the first step. It costs nothing.
- **Test.** `test_a_folder_that_begins_late_has_every_step_of_a_short_run` in `tests/dashboard/test_history.py`.
