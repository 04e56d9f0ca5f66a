# A task that waited once hid a slow node

- **Found by** a model tester of the core.
- **It showed** as a speed of 0.97 for a node that was ten times slower, when tasks joined a thread.
- **Cause.** After one wait of its own, all of a task's time counted as its cost, also while other processes had the core.
- **Fix.** The kernel's count of the time spent waiting for a core is left out. It costs one small read whenever a worker has left its core. Threads that a task starts are not counted.
- **Test.** `tests/worker/test_time_of_a_task.py`.
