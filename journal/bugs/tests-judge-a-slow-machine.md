# Tests of ledgers, slow links and late hosts failed on a slow machine

- **Found by** runs of the tests on a disk that stalls for up to 6 s, and on crowded CPUs. The product was right each time.

| Test | It showed | Cause | Fix |
|---|---|---|---|
| `test_the_reason_on_slow_links` | `disk-bound`, or `short tasks` | It took the first verdict as final. | Its files are in memory, and it waits for its verdict. The network is never blamed meanwhile where it is not the limit. |
| The ledgers' contract, and others that call once | `no member answers` | A call has 3 s. | Their files are in memory. The tests of etcd's faults retry, and stay on a disk. |
| `test_a_shared_etcd_does_not_fill_up_in_silence` | No warning, 7 times in 8 in memory | etcd counts pages that it is about to free, so it seemed 55% full and was under 50%. | It counts the bytes that it has written. |
| Two takeovers with a late host | Not at rest after 50 s | They had to beat the minute after which a job gives that host up. | Their job waits for the host without a limit. |

**Left as it is.** P5's 30 s are missed if the ledger's disk stalls for up to 4 s every few seconds while the CPUs are overloaded several times. CPUs that stay so crowded for two minutes still hide a slow link.

**Ruled out.** Stalls of 6 s cause no recovery and no change of leader in the tests that forbid those.
