# A trial cluster on a copied state folder erased the original

- **Found by** a model tester of the operator's tools.
- **It showed** as `cluster stop trial.toml --erase`, which also stopped and erased the hosts of the cluster whose state folder had been copied.
- **Cause.** The copy's record of the last start had those hosts, and a start kept them as hosts that had left the file.
- **Fix.** The record names the folder that wrote it. In a copy, or if the file has none of the last start's data folders, a start drops the other hosts and says so.
  An erase before that start is refused, also if the file cannot be read, which a second tester found missing.
- **Cost.** Hosts that leave the file all at once must be stopped and erased first. A copy from another machine that shares a data folder with the original still counts as the same cluster.
- **Test.** `test_a_copy_of_the_state_folder_erases_no_host_of_the_original` in `tests/cluster/test_two_clusters.py`.
