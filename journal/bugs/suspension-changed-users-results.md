# A suspension changed what a user's task computed

- **Found by** independent tests of the core, of moving cores and of outside tools.
- **It showed** without any fault. A Python tool's output was cut short in 6 to 12 of 20 calls, and a shell with job control went on too early, both with exit 0. Time limits of 5 and 10 s ran out, and a gang hung behind a frozen task that printed. Three jumps in a step's cost passed for deadlocks, and ended lending.
- **Cause.** Any task was suspended, by a signal or by `SIGSTOP`. That cuts system calls short, a parent sees it, and clocks run on. Tools also inherited `PYTHONUNBUFFERED`, with which Python drops the rest of a short write.
- **Fix.** [Only bundled tasks are suspended](../suspending-tasks.md#only-bundled-tasks-are-suspended). A user's keeps its core, or is ended and repeated, also after a freeze for another run. Tools inherit that variable only if the user has set it.
- **The first fix had three faults,** which an independent test of tasks found. It removed the user's own variable too. A frozen task whose watchdog killed it was never spared. And an ended task left its answer in the pipe of a helper that the load had started, so such a program is now loaded by each worker.
- **Cost.** A user's own analysis no longer runs in the ranks' waits, and a frozen task loses its work.
- **Left.** A server that has only said over a pipe that it is ready counts as such a helper, and fails if its address is fixed. To spare every pipe that is only read would let ranks share one stream again, silently.
- **Test.** `tests/worker/test_suspended_tasks.py`, `test_process_trees.py`, `tests/gang/test_lending.py` and `tests/sharing/test_turns.py`.
