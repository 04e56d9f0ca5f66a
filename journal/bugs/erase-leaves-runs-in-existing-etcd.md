# `stop --erase` left every run in an existing etcd

- **Found by** a model tester of the operator's tools.
- **It showed** as runs without data after the next start.
- **Cause.** Only the hosts' folders were removed.
- **Fix.** Once all hosts are stopped, a control host empties the namespace, but for any other cluster's within it. If that fails, nothing is erased.
- **Test.** `test_an_erase_empties_an_existing_etcd_but_for_other_clusters` in `tests/cluster/test_changing_clusters.py`.
