# Forgetting deleted runs

**Problem.** A deleted run left a tombstone in the ledger, on each node's disk, in its memory and in every greeting. It had to:
a lost ledger is rebuilt from the nodes, so a node that was off during the deletion would bring the run back, and absence
from the ledger must delete nothing. A finished run also kept its database, its links and its threads for 20 to 60 s, so short runs used up a vault's descriptors.

| Design | Why not |
|---|---|
| Drop a tombstone after some days | A node that is off for longer revives the run. |
| Drop it once every node has confirmed | A dead node keeps it for ever, and a disk that is put back revives the run. |
| Number the runs from a counter in the ledger | A restored ledger gives a number out twice, and the second run is deleted with the first. |
| **Each leader numbers its runs in a series of its own** | Chosen. |

Deleted numbers merge into ranges, which only runs that still exist can split. The set only grows, so nodes and the ledger merge theirs,
and every node has all of it, also one that never worked for the run. Its size grows with the leaders that have admitted a run, by about 40 bytes each.
A run of 0.2.0 has no number, and is a series of its own.

A series was first named by the term's random holder alone. But a late answer from the ledger could make a controller load it twice in one term, and then count from 0 again,
so the name also has the time of loading.

With the ledger and the disks flat, the leader had still grown from 19 to 30 MB after 1,000 runs, and each vault from 16 to 32 MB. A run's objects refer to each other,
and full collections are rare. Breaking the leader's one cycle brought it to 20 MB, and a collection in an idle vault brought that to 24 MB, and 26 MB after 10,000.

A vault that started with 600 finished runs began 1,000 threads to look at them, and took 12 core-seconds. Taking them in turn takes 80 threads and 4 core-seconds.

The seeded simulation showed one thing that is left as it is. A leader never reads the ledger again, so a backup that is put back under it keeps a
deleted run's record until the next leader comes. Nodes refuse that record meanwhile.
