# A factory's task that held a C function was taken for another, or never shipped

- **Found by** a model tester of the digests by which a call names such a task.
- **It showed** as wrong results where each worker loads the program and makes its tasks in another order, and as idle nodes elsewhere.
- **Cause.** One value that cannot be pickled left the task without a digest, and an input's path made the digest differ on each node.
- **Fix.** Such a value counts by its type and name, and a path by its place in the bundle. **Open:** tasks that differ only inside such values are still taken by their order on their own node.
- **Test.** `test_another_node_finds_the_same_closure` in `tests/model/test_numbered_tasks.py`. Its last test shows what is open.
