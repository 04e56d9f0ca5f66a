# A command could fail without a message

**Found by** a model tester of the clients.

**How it showed.** Three fetches under load exited with 1 and said nothing. That was not reproduced.

**Cause.** The one silent way out that was found: any broken pipe, a link's too, was taken for a reader that had closed stdout.

**Fix.** The command is quiet only if stdout or stderr has lost its reader.

**Test.** `test_a_broken_link_is_reported_and_a_closed_pipe_is_not` in `tests/client/test_run_command.py`.
