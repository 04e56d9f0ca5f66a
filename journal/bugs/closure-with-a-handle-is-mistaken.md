# A factory's task that held a handle was taken for another, or never shipped

- **Found by** a model tester of the digests by which a call names such a task.
- **It showed** as wrong results in every step where each worker loads the program and makes its tasks in another order, such as that in which threads end, and as idle nodes elsewhere.
- **Cause.** A digest cannot see into a C pointer, and differs between loads if the task holds a path, a process's id or a cache that has been used. The node then trusted the tasks' order.
- **Fix.** A value that cannot be pickled counts by its type and name, and a path by its place in the bundle. The digests are taken once, as the program has loaded.
  A call also says under which keys the program keeps the task, and which plain values its factory had. If digest and keys name different tasks, the call is refused.
  It costs each load one pass over what such tasks hold, and over the containers in their modules. The first fix had only the digests, and left tasks that differ inside a pointer.
- **Second fix.** A program that picks from a list in a varying order mostly keeps a list or dict of names beside it. A call carries its task's entry in each such variable, and is refused if it would go by the order while another load has those names in another order.
- **Mended later.** Workers that load for themselves still went by the order if nothing else differed: the tasks were in a list, held and were made from handles alone, and no variable had their names.
  [A sealed table of names](../naming-code.md) has replaced these guesses. Another load now refuses such a task, and asks for `lockstep.naming`.
- **Test.** `tests/model/test_named_tasks.py`.
