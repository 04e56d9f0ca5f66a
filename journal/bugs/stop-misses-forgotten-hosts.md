# With a restored state folder, `stop` and `stop --erase` missed hosts

- **Found by** a model tester of the operator's tools.
- **It showed** as "The cluster is stopped" while two hosts ran on, and as an erased run that came back.
- **Cause.** A stop acted only on the hosts in the state folder's record of the last start.
- **Fix.** It also acts on the hosts and data folders of the cluster file, and fails if the leader lists a running node that it cannot reach. That costs one request to the leader.
- **Test.** `test_a_restored_state_folder_stops_and_erases_the_hosts_that_it_has_forgotten` in `tests/cluster/test_changing_clusters.py`.
