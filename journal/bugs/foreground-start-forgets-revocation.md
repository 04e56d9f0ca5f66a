# `cluster start --foreground` let revoked users back in

- **Found by** a model tester of the operator's tools.
- **It showed** after `stop --erase`.
- **Cause.** Only the command that waits for the nodes sent the list.
- **Fix.** Every launcher writes the list into the node's data folder before the node starts, and a host's share carries it.
- **Test.** `test_a_revoked_user_stays_out_of_a_cluster_in_the_foreground` in `tests/cluster/test_changing_clusters.py`.
