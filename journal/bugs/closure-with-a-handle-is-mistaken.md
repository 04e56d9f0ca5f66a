# A factory's task that held a handle was taken for another, or never shipped

- **Found by** a model tester of the digests by which a call names such a task.
- **It showed** as wrong results in every step where each worker loads the program and makes its tasks in another order, such as that in which threads end, and as idle nodes elsewhere.
- **Cause.** A digest cannot see into a C pointer, and differs between loads if the task holds a path, a process's id or a cache that has been used. The node then trusted the tasks' order.
- **Fix.** A value that cannot be pickled counts by its type and name, and a path by its place in the bundle. The digests are taken once, as the program has loaded.
  A call also says under which keys the program keeps the task, and which plain values its factory had. If digest and keys name different tasks, the call is refused.
  It costs each load one pass over what such tasks hold, and over the containers in their modules. The first fix had only the digests, and left tasks that differ inside a pointer.
- **Second fix.** A program that picks from a list in a varying order mostly keeps a list or dict of names beside it. A call carries its task's entry in each such variable, and is refused if it would go by the order while another load has those names in another order.
- **Open.** Workers that load for themselves still go by the order if nothing else differs: the tasks are in a list, hold and were made from handles alone, and no variable has their names.
  A refusal would stop every such program, although nearly all make them in a fixed order. Two loads of such a program look alike whether or not their order differs, so no check can refuse only the others.
- **Test.** `tests/model/test_numbered_tasks.py`. Its last test shows what is open.
