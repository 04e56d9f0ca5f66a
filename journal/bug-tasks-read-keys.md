# A task can read the cluster's keys (open)

- **Found by** a model reading the project's own records.
- **It shows** as a task that opens the root key in the state folder.
- **Cause.** Tasks run as the account that started the nodes.
- **Attempt.** Landlock only allows, so to hide one folder a process must allow every sibling of each folder above it, as they are at that moment.
  A trial did hide the key. But no new file could then be opened in `/tmp`, or beside the state folder, so ordinary programs would fail.
  And the task could still change installed code, which the next controller runs with the keys. To stop that, tasks would have to be denied all writes
  outside a folder of their own, which breaks programs that the manual allows. Separate accounts remain the way.
- **Test.** `test_a_task_cannot_read_the_clusters_keys` in `tests/launch/test_access_rules.py`, which is expected to fail.
