# A hung task held up another user's run

- **Found by** a model reader of the project's own records.
- **It showed** as a run that waited for cores until the other run was cancelled.
- **Cause.** A core changed hands only between tasks.
- **Fix.** Runs take turns of 30 s on such a node, and the processes of the run whose tasks do not end are suspended in between (`node/core/scheduling/turns.py`).
  Killing was ruled out, since a valid task may last for hours. Turns counted from each node's own wait were ruled out too: the nodes of one run would then take theirs one after another.
  It costs the waiting run up to 30 s for each run on the node, and a task's time includes its suspension. A task that is suspended just as it holds the board's lock costs its run a recovery.
- **Test.** `tests/sharing/test_turns.py`, and `test_they_go_on_without_a_cancel_and_a_long_task_then_ends_as_it_would_have` in `tests/sharing/test_hung_tasks.py`.
