# Hundreds of stopped runs jammed the leader, and were left out of its list

- **Found by** a model tester of the core.
- **It showed** with 800 finished runs. After one node's death most of them had one copy for minutes, and a running run crawled. After the loss of the ledger, `list` gave 2 of 801 runs as a success.
- **Cause.** Every stopped run wrote its record at once. Each write opened a TLS link to etcd, all timed out, and all were repeated. Users were held back for only 2.5 s, however long the rebuild took.
- **Fix.** At most eight writes for stopped or queued runs are under way, and all others pass them. Users also wait while any record that a node has sent is not in the ledger.
- **Measured** on real processes with 700 paused runs, 4 nodes and etcd, all on three cores. Before, 356 of 395 runs were still short of copies 49 s after a node's death, and 8,044 calls had timed out. Now one is after 13 s and none after 25 s, and no call times out. After the loss of the ledger the first list comes after 13 s, and is whole.
- **Cost.** During such a burst, a `cancel` or `submit` waits its turn. A request that outwaits its 20 s fails, and says that the nodes have yet to be heard.
- **Test.** `tests/ledger/test_crowded_writes.py`, and `test_a_rebuild_that_takes_long_gives_no_short_list_of_runs`.
