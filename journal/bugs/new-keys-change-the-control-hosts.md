# Replacing the keys locked a cluster out of its data

- **Found by** a tester of operations.
- **It showed** as `has data of another cluster` on all six hosts of a cluster that 0.7.0 had begun. `doctor` also looked for etcd on the wrong hosts.
- **Cause.** Default control hosts now stay, and only the state folder remembered them. A new folder chose others, and a host accepts new keys only with the same control hosts.
- **Fix.** A start asks the hosts which control hosts they had. It keeps those if all agree, and they could have been this file's default. `cluster prepare` asks nobody, so there the file must name them.
- **Test.** `tests/cluster/test_two_clusters.py`.
