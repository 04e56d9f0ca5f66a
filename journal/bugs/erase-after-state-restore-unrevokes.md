# With a restored state folder, `stop --erase` let a revoked user back in

- **Found by** a model tester of the operator's tools.
- **It showed** as an old access file that worked after the next start. With no record of a start, the erase also did nothing, and exited with 0.
- **Cause.** The erase deleted the only lists that had the revocation, and the keys stayed.
- **Fix.** It first reads each node's list into the state folder, at one more login to each host. An erase by a file that has no start to go by fails.
- **Test.** `test_a_restored_state_folder_learns_the_revocations_before_an_erase` in `tests/cluster/test_changing_clusters.py`.
