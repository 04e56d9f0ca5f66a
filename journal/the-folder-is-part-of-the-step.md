# A gang's working folder is part of the step

## The problem

There were two mechanisms. [A local run](files-of-unsaved-steps.md) linked the ranks' live files into `written/`, and guessed at a resume what to take back. [A cluster](working-folders-on-a-cluster.md) saved whole files in every step, and gave all of them to every node.
Independent tests found twenty ways in which a stop, a power cut or a full disk cut, doubled or spoilt a file, mostly with exit 0.

## The rule

Each partition's piece has an index of the names that its rank has written, and their chunks of 256 KiB in packs of 2 MiB. A step hands unchanged packs on by reference, and the vault already stores such blocks once.
Every start builds the folder from copies of the inputs and the last saved step. The client makes `written/` from the changes that each result has, also locally.

| Question | Options | Chosen, and why |
|---|---|---|
| Which files has a step changed? | Read all; trust sizes and times; inotify | A file is read if its change time differs, is of the file system's present tick, or if it had a writer. A read lease tells the last, also for a mapping, whose writes change no time. Without leases, `/proc` does. |
| Which bytes? | Assume that a longer file was appended to; read it | It is read whole, since a sample is no proof. That part of a step still grows with a growing dump. |
| Has a write failed? | Sample the free room; stand in for the C library's calls | Both. Samples miss a short shortage, and a static program loads no library. The streams of C keep only a flag, which a read of a stream for writing sets too: the first version took that for a failure. |
| Which files does a node get? | All: 16 GiB a node at 1 MiB for each of 16,384 ranks. Only its own: a rank that reads rank 0's restart file begins afresh in silence. Fetch at the first opening: launchers have no links to each other, and the owner may have ended. | Its own, shared and small ones. The others are empty stand-ins with a write lease, so the kernel holds up any program that opens one. The gang then starts again with rank 0's files, and the next time with all. |
| Where do a local run's gigabytes lie? | In the pieces, which are in memory and are read back in each step; beside the nodes | The first 64 MiB of a node in its pieces, so that checkpoints work, and the rest in files. The format is the same. |
| Have later ranks begun a file afresh? | Always keep a copy: results then depend on where ranks started, and Slurm refused such runs. Never: a log loses its saved steps. | Always if the start did it. Within a step, the entry's record of what steps do to that file decides. The first rule counted any rewriting as a habit, and lost a list that each step dumps anew. |
| What ranks write after a `break` | Fail, as on a cluster; let the launcher put it in `written/` | The second raced the client, which deleted a result. The launcher now leaves changes, which the client applies last. |

## The price

`python -m benchmarks.gang.files`, in ms a step that computes nothing, on four CPUs of a crowded machine, one run each:

| Rank 0 | Local, 0.10.0 | Local, now | Cluster, 0.10.0 | Cluster, now |
|---|---|---|---|---|
| writes nothing | 14 | 15 | 14 | 15 |
| adds a line to each of 32 logs | 17 | 22 | 19 | 22 |
| has 1,000 old files | 36 | 44 | 74 | 44 |
| rewrites 16 MiB | 78 | 167 | 153 | 128 |
| adds 1 MiB to 200 MiB | 16 | 108 | 652 | 345 |
| has 200 MiB at rest | 13 | 103 | 607 | 318 |

The last row was the vaults, which read back every block that a step referred to.
Local runs pay in room too. An independent test appended 1 MiB in each of 300 steps: 48 s and 1,573 MB, against 11 s and 306 MB. Each byte lies in `written/`, in `files/`, in the packs and in two nodes' results. A file that each step rewrites is stored for every step.

## Winning some of it back

`md` and scripts keep no files. Their launchers look at the folder for 0.05 ms a step, on 2, 64 and 512 nodes alike, and add no fence and no task.

| Who worked for unchanged files | Change | Its gain alone, in ms a step, one run each |
|---|---|---|
| Both vaults read every pack from the disk in every step. | They read them in turn, at about the 16 MiB/s of the daily check, and at once if a file's time has changed or it is gone. Rot that leaves no such sign is found within 90 minutes, where it was one step. The promise is a day. | 200 MiB at rest: 91 to 20 locally, 236 to 21 on a cluster |
| The client read a whole dump after each addition, for its checksum. | It keeps the checksum's state while the file's change time is its own. | None in a step's time, but half of the client's |
| All claims since the start were pickled one by one, up the tree. | They travel as the bytes that the launcher packed. | 1,000 old files: 41 to 29, with the first row and the next |
| Each result waited for five trips through the tree of partitions. | A partition without changes waits for no other. If none has any, the result needs one trip. | None shows on one machine. |
| The launcher asked for each name by its full path, and made three objects for it. | It asks within the folder, and makes one. | 16,000 old files: 255 to 106 |

In ms a step, in turn and twice, on four CPUs of a busy machine. A third round met a far busier one, and is left out: the first two columns then took twice as long.

| Rank 0 | 0.10.0 | With the fix | Now |
|---|---|---|---|
| has 1,000 old files, locally | 36, 35 | 45, 44 | 29, 28 |
| adds 1 MiB to 200 MiB, locally | 16, 15 | 114, 98 | 52, 53 |
| has 200 MiB at rest, locally | 14, 15 | 103, 91 | 26, 27 |
| adds 1 MiB to 200 MiB, on a cluster | | 335, 287 | 51, 48 |

A file of 16 MiB that each step rewrites is as slow as it was.

What is left of a growing dump is the launcher's reading, at 0.08 ms for each MiB that the file has, and the new MiB's way to five files.
No sign tells that a file's earlier bytes are as they were. Dirty pages may have been written out, `/proc` counts no writes through a mapping, and the C library's streams seek by calls of their own. Hashing each chunk once in place of twice would save a quarter, and was not built.
The five copies stay too: two in the pieces, from which ranks start, and two with the results, from which a lost output folder is fetched again.

## Still open

- A node's copy of another node's file stays as it was at the start, and a rank that reads it later is not stopped. inotify would report reads, but Lockstep's own looks at open files would count too, and a false report stops a sound run. It was not built.
- If only one step has written a file, and later ranks write it anew once and never lengthen it, no copy is kept.
- Each step still asks for the times of all names in the folder, other nodes' too.
