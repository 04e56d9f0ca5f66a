# A host that was lent to another cluster deleted the first cluster's runs

- **Found by** a model tester of the operator's tools.
- **It showed** when a drained host joined a second cluster with the same `data`. That cluster listed the first one's run, and its operator deleted it.
  Back in the first cluster, the host reported the deletion, and every node followed it.
- **Cause.** A host started on whatever its folder held, since a change of keys relies on that.
- **Fix.** A host refuses a folder whose last share had other keys and other control hosts, or that has passed from its keys to others. Only a batch job's takeover adopts such a folder.
- **Cost.** Whoever changes the keys and the control hosts at once must delete `share.json` on each host. So must one who goes back to earlier keys, as after a start without the state folder.
  Two clusters with the same keys still count as one.
- **Failed attempt.** Asking only for most of the control hosts. A second tester lent two of the three.
- **Test.** `test_a_host_brings_its_runs_to_new_keys_but_not_to_another_cluster` in `tests/cluster/test_two_clusters.py`.
