# Tasks from a factory stalled the first step

- **Found by** a model tester of the digests by which a call names such a task, which had caused it.
- **It showed** as a start of 45 s in place of 4, with 32 tasks that share a dict of 100,000 entries.
- **Cause.** Each task's digest walked the shared data anew. One that reached its own task recursed until Python's limit.
- **Fix.** A worker keeps the digests of large values that are in no cycle, and a task within a task stands for its function. It still walks that data once.
- **Test.** `test_what_many_tasks_hold_is_walked_once` in `tests/model/test_numbered_tasks.py`.
