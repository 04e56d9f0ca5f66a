# `cluster stop FILE` left a host running that had come back into the file

- **Found by** a model tester of the operator's tools.
- **It showed** as "The cluster is stopped." with one host still up. The state folder had been restored from a time when that host had left the file.
- **Cause.** The stop trusted the record's list of stopped hosts.
- **Fix.** A host is skipped only if neither the file nor the leader has it. It costs one more call over SSH.
- **Test.** `test_a_restored_state_folder_stops_and_erases_the_hosts_that_it_has_forgotten` in `tests/cluster/test_changing_clusters.py`.
