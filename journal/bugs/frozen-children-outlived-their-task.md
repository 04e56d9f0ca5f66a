# A suspended task's children stayed frozen after its end

- **Found by** a tester of [suspended tasks](../suspending-tasks.md), before any release had them.
- **It showed** as stopped processes that kept their memory and locks. If the worker died, the task's next try waited for ever for such a lock. A child with a session of its own also outlasted a stop or a cancel.
- **Cause.** The children are found through their worker, so none is thawed once that is dead. A stop killed only the run's process group.
- **Fix.** The fork server adopts the orphans of workers too, and lets them go on when a worker ends. It does not kill them, since some may belong to another task. A stop kills all that descends from the server.
- **Since then,** a task's processes [end with it](children-outlived-their-task.md), also if the agent or the server is killed.
- **Test.** `tests/worker/test_process_trees.py`.
