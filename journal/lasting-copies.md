# Where results and kept snapshots stay

**Problem.** Two nodes, the keepers, stored every result: 100,000 frames are 230 GB on each, while 510 disks
stay empty. A result also passed through a vault's memory whole. And no snapshot over 512 MiB could leave
a run, since a result was the only way out. The ledger may hold O(runs + live steps), so it cannot list where each step is.

## Large copies

With results of 200 MB, a vault took four times that: the receive buffer, SQLite's copy of the parameter, its row, and a copy for readers.

| Design | Why not |
|---|---|
| SQLite's incremental blobs | The transaction stays open while the network delivers, so a frozen sender blocks the run's readers. Every byte is written twice, and the file never shrinks. |
| Segments, as for pieces | Their index is in memory, 1 KB a copy, and a segment cannot give up single copies. |
| A file for each copy | An fsync for each result of 100 bytes. |
| **Rows up to 1 MiB, files above** | Chosen. The same results take 19 MB of private memory. |

## Spreading results

| Design | Why not |
|---|---|
| Write each result straight to its own pair | Publishing, the results that a lost ledger may have shown, and the lone machine all reason about two keepers. Every proof would change. |
| Rendezvous hashing over the nodes | Needs no table, but then nearly every two machines share some result. Fixed pairs make 1 double failure in 511 fatal. |
| Change keepers every N steps | The record grows with the steps. |
| **Keepers hold the latest, and homes the rest** | Chosen. The commit path and the recovery are untouched. A result crosses the network twice more, which is 4.6 MB a step. |

The record has one list of pairs. Stripes of 16 results take turns among them, and kept pieces are dealt out by partition.
Readers still ask only a keeper, which relays what it has handed over, so no reader had to change.

**Who may delete?** The first design had the leader commit "the homes have all up to step n". On paper it loses data:
after a ledger is restored, a node that is a home in the forgotten history obeys the older permission, while the older homes have
already obeyed the newer one. Tying the permission to a leader's own evidence mends that, but then each of 512 nodes reports on
each finished run twice a second. So the record only names the homes. A holder deletes once both have read their copies back and
said that they are homes, and it vouches for nothing while it deletes. That needs no order among records. The leader hears about
shares only after a change of homes, to know when a drain has ended.

With 8 nodes and 640 results of 2.3 MB, the nodes hold 294 to 442 MB each. The two keepers would have held 1,472 MB.

Of 6,000 seeds with stripes of 1 to 3 steps, three failed. Two were the harness's: it did not know that both homes can be destroyed in the moment between their word and
the deletion, and it looked up a destroyed piece under the wrong generation. The third fails without homes too.

## Kept snapshots

Leaving the pieces where they were saved costs nothing, but nobody could rebuild them: layouts change, and the record forgets old ones.
A piece's generation is forgotten too, so its version could not be named. A kept piece is therefore a copy of its own, stored
by the attempt that analyses its step. It has the result's generation, which the record already keeps.

It may go to its two homes only once its step is saved. Otherwise those two copies would save the step, beyond the lag limit.

| What waits for the kept piece | Outcome |
|---|---|
| Only the commit | A recovery that publishes a stored result as it is would leave that snapshot incomplete. Not built. |
| The partition's carried state | Built first, so that the analysis need not wait. In 2 of about 2,200 seeds, a piece lost both copies, and the run then published a result whose carried state had never been stored, and failed with the wrong cause. |
| **The partition's analysis** | Chosen. Wherever a result exists, its snapshot is kept. The simulation goes on meanwhile. |

The output folder gets one file a snapshot, not one a piece: 65,536 files a step would hurt a shared file system, and a branch can name one file as
its input. One stream writes it in partition order, so equal runs give equal bytes. That limits a fetch to under 1 GB/s, which is 2 s in every
300 for the lab's 1.5 GB, but too slow to follow 1.5 GB *a node*. Such a fetch falls behind, and does not hold up the run.

A snapshot that is gone from every node leaves a note in its place. The first version stopped the fetch there, which withheld results that were safe.

## How each copy reaches its homes

| Copy | Where it stays | How it gets there |
|---|---|---|
| The result of step n | Pair ⌊n / 16⌋ mod P | The two keepers and the holders of partition 0 store it first, and hold it until 16 to 31 later steps are published. |
| The kept piece of partition p, out of N partitions | Pair ⌊p × P / N⌋ | Its owner sends it after its step is saved, and before it is analysed. |
| The written copy of partition p in step n | Pair (⌊p × P / N⌋ + ⌊n / 16⌋) mod P | Its owner sends it after the analysis, and the result waits for that. In the steps that the record's `written` names, every partition has one. |

A home or a keeper fetches what it lacks, or finds damaged, from the other nodes that the record names. Any other node deletes its copy
once both homes have read theirs back. When a reader asks a keeper for an old result, the keeper relays it from the result's homes.
