# `run --inline` exited with 0 when a task called `sys.exit()`

- **Found by** a model tester of the clients.
- **It showed** as success, with 2 of 5 steps in the folder.
- **Cause.** The task's `SystemExit` ended the command with the task's status.
- **Fix.** The command reports it as the program's failure, as a cluster does. It costs nothing.
- **Test.** `test_the_command_fails_if_a_task_exits` in `tests/client/test_run_inline.py`.
