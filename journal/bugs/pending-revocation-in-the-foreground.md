# `cluster start --foreground` skipped a pending revocation

- **Found by** a model tester of the operator's tools.
- **It showed** as a user who still got in, after `user revoke` on a stopped cluster whose state folder had been restored from before her credential.
- **Cause.** Only the command that waits for a start in the background carried the revocation out.
- **Fix.** A cluster on one machine reads its nodes' lists, and carries it out before any process starts. It costs nothing.
  Hosts that are started by hand still need `user revoke` once they run, as that command says.
- **Test.** `test_a_revoked_user_stays_out_of_a_cluster_in_the_foreground` in `tests/cluster/test_changing_clusters.py`.
