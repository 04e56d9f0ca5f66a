# A shipped task ran another closure

- **Found by** a model tester of the core, from a lead in the code.
- **It showed** as wrong results in every step, with no fault and no error. The program made one task for each file of a folder, and two nodes listed that folder in different orders.
- **Cause.** A call named such a task by its name and by the order in which the load had made it, and the other node trusted its own order.
- **Fix.** Where one line of code has made several tasks, a call also has a digest of the task's code and values, and the task is found by that. Without a match, only the calling node runs it.
  It costs each worker one pass over those values. Tasks that hold something unpicklable, or a path that differs between nodes, are sent back by the node that they were shipped to.
- **Test.** `tests/model/test_numbered_tasks.py`.
