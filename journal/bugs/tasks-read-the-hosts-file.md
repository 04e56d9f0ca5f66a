# A confined task could read its host's keys

- **Found by** an independent test of the operator's tools.
- **It showed** with the host's file below `/etc`.
- **Cause.** Only the data and state folders were hidden. The host's file, an existing etcd's key and the checkpoints were not.
- **Fix.** A host notes each file from which it was started, also through standard input. Those and etcd's key are hidden, with the private files beside them. Every confining node hides its checkpoints folder and the account's access file.
  So are a key that the cluster file's `ssh` names, and private files with a key in the folders above a hidden one, where `user add` tends to leave them.
- **Test.** `test_only_the_listed_files_can_be_used` and `test_the_key_of_an_existing_etcd_is_hidden` in `tests/cluster/test_confinement.py`.
- **Cost.** If `checkpoints` lies below a `writable` folder, tasks can write only in that folder's other subfolders. Landlock's rights cannot stop at a child.
- **Limit.** A host cannot know where a file lies that reaches it through a pipe, nor where else an operator keeps keys. Searching whole `readable` trees at each start would take too long.
