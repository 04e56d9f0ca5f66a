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

The last row is the vaults, which read back every block that a step refers to.
Local runs pay in room too. An independent test appended 1 MiB in each of 300 steps: 48 s and 1,573 MB, against 11 s and 306 MB. Each byte lies in `written/`, in `files/`, in the packs and in two nodes' results. A file that each step rewrites is stored for every step.

## Still open

- A node's copy of another node's file stays as it was at the start, and a rank that reads it later is not stopped. inotify would report reads, but Lockstep's own looks at open files would count too, and a false report stops a sound run. It was not built.
- If only one step has written a file, and later ranks write it anew once and never lengthen it, no copy is kept.
- Each step still asks for the times of all names in the folder, other nodes' too.
