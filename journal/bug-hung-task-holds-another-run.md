# A hung task holds up another user's run

- **Found by** a model reader of the project's own records.
- **It showed** as a run that waits for cores until the other run is cancelled.
- **Cause.** A core changes hands only between tasks.
- **Fix.** **Open, and not tried.** Only killing helps when every core is held, and a valid task may last for hours.
- **Test.** `test_a_hung_task_does_not_stop_another_user_s_run` in `tests/simulation/test_open_faults.py`, which is expected to fail.
