# Lockstep dropped the history of other programs' keys in an existing etcd

- **Found by** a model's reading of the manual, which admitted it.
- **It showed** as "required revision has been compacted" for another program, a minute after a cluster's start. With `upkeep=off`, etcd filled up, and users were told only that no controller leads.
- **Cause.** etcd compacts all keys or none, and the leader did so by default.
- **Fix.** The leader compacts only if every key is in one of Lockstep's namespaces, and so is every change that it would drop. It reads those from a watch, since a deleted key shows nowhere else. Otherwise it watches the quota, and `status` and `doctor` warn from half of it on. A controller that cannot lead passes on what its ledger says, which also names an etcd with users, or one that refuses a large request.
- **Rejected.** Never compacting would stop clusters that have an existing etcd to themselves, some weeks after an upgrade.
- **Cost.** The leader reads its own writes back once. A shared etcd needs its operator's compaction.
- **Test.** `tests/ledger/test_existing_etcd.py`.
