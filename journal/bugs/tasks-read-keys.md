# A task can read the cluster's keys (open)

- **Found by** a model reading the project's own records.
- **It shows** as a task that opens the root key in the state folder.
- **Cause.** Tasks run as the account that started the nodes.
- **Attempt.** Landlock only allows, so to hide one folder a process must allow every sibling of each folder above it, as they are at that moment.
  A trial did hide the key. But no new file could then be opened in `/tmp`, or beside the state folder, so ordinary programs would fail.
  And the task could still change installed code, which the next controller runs with the keys. To stop that, tasks would have to be denied all writes
  outside a folder of their own, which breaks programs that the manual allows. Separate accounts remain the way.
- **Second attempt.** A user namespace with a mount over the folder needs no root, hides the key, and leaves new files possible. But from there `/proc/AGENT/fd`,
  through which a worker maps its run's memory, is denied, and rightly so, since the same path leads to the agent's view of the files. The installed code also stayed writable.
  And a node knows neither where the state folder is, nor its backups or the account's SSH keys, each of which gives the same power.
- **Test.** `test_a_task_cannot_read_the_clusters_keys` in `tests/cluster/test_access_rules.py`, which is expected to fail.
