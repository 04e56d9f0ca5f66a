# Inline runs in two threads got each other's blocks

- **Found by** a model tester of the clients.
- **It showed** as a run that ended in another seed's state, and more often as a false error, in a sweep over a pool of threads.
- **Cause.** The graph that is being built, a call's inputs and a task's context are global variables.
- **Fix.** Threads make one step at a time. It costs them what their tasks ran side by side, and a task must not wait for an inline run in another thread.
- **Test.** `test_inline_runs_in_two_threads_keep_their_own_values` in `tests/client/test_inline_and_on_nodes.py`.
