# `cluster stop` stopped and erased another cluster

- **Found by** a model tester of the operator's tools.
- **It showed** on hosts that had left the file, and had joined another cluster with the same `data`.
- **Cause.** A stop acted on whatever was in the host's folder.
- **Fix.** It first compares the root certificates in the folder's share with its own.
- **Test.** `test_a_host_that_has_left_neither_fails_a_stop_nor_loses_another_clusters_data` in `tests/cluster/test_changing_clusters.py`.
- **Second attempt.** At first such a stop was silent, also after the loss of the state folder, as a model tester found. It now fails, and names the command that stops the host.
