# Replacing the keys took a local cluster's runs away

**Found by** a model tester of the clients.

**How it showed.** After the manual's steps, `lockstep list` was empty.

**Cause.** A cluster on one machine keeps its nodes' data in the state folder, which the manual said to move away.

**First attempt.** The manual said to move only `authority/`. Whoever followed the earlier manual still lost the runs.

**Fix.** The data lies beside the state folder, and a start moves it there with one rename. The ledger stays behind, and is rebuilt from the nodes. To move such a cluster now takes both folders, and a start refuses a state folder that has left its runs behind.

**Test.** `tests/cluster/test_local_data.py`.

**A fault of the fix.** `stop --erase` at first left the runs of a state folder that had been moved away, as a model tester saw. It now erases them.
