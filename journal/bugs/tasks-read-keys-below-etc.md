# A confined task could read the account's private files below /etc

**Found by** a review of the known issues.

**How it showed.** Any key there that the hosts' account could read was open to tasks, unless it lay beside a host's file.

**Cause.** All of `/etc` counted as installed software.

**Fix.** Each start searches `/etc` for what the account may reach and others may not, and closes that. It goes by modes, since a key such as MUNGE's has no header. An operator can still open a path with `readable`.

**Cost.** If there is such a file, a task cannot read one that is replaced in the folders above it after its program has loaded. An account of its own has none. An independent test of this fix showed a root cluster's run failing after a `useradd`. The fix stays, since the failure is loud and a resume mends it, while the old fault gave tasks `/etc/shadow`. `test_beside_a_private_file_it_reads_one_that_is_replaced` is expected to fail.

**Open.** A `readable` or `writable` folder is not searched. It may have millions of files on a shared disk, its private files are often the very data that tasks need, and a folder that is split takes no new files.

**Test.** `test_below_etc_a_task_reads_only_what_everybody_may` in `tests/cluster/test_gaps_in_confinement.py`.
