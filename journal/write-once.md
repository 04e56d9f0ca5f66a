# Making blocks write-once, and keeping runs apart

## The problem

Blocks were write-once only by NumPy's `writeable` flag, in one arena that every worker of every run mapped for writing.
Careless programs showed four ways through:

- A reshaped `lockstep.empty` array, kept as scratch, lay in memory that later went to another user's run. All 30 of that run's results were wrong, with exit 0.
- `np.add.at` and C kernels ignore the flag. One changed a snapshot after its checksum, so a healthy disk was blamed.
- An input that a task kept, in a cache say, changed when its memory was used again.
- A forked child that raised went on as a second worker on the same socket, and the agent crashed on its reply.

Three complaints about memory had the same root. The agent allocated for everybody, so workers took slabs to spare it round trips, and 1,000 floats
pinned 2.3 GB of them. One arena and 256 boards were mapped up front, which is 6 TiB, and failed under `ulimit -v`.

## Options

| For | Option | Why, or why not |
|---|---|---|
| Writes to inputs | Checksum inputs after each task | 14 to 24 GB/s: 5% of a 1 ms task that reads 1 MB. And the damage is done by then. |
| | `mprotect` each output when its task ends | Two system calls a block, and every block would need whole pages. Not built. |
| | **Map the arena twice, and read inputs through the read-only mapping** | The processor checks, so it costs nothing for each task. |
| What a refused write does | Let the worker die | Four retries, a message about signal 11, and `--inline` dies with it. |
| | **A signal handler makes the mapping copy-on-write, and notes it** | The task ends normally on private pages, and then fails by name. 40 lines of C. |
| Kept arrays | Fail the task | A cache, or a reference cycle, is no mistake, and such programs ran before. |
| | Keep the block alive | Right for inputs. A kept output could still change its own block. |
| | **Put private pages under the array, and map the arena anew** | One rule for both. Only tasks that keep something pay. |
| Runs | **A board and an arena for each attempt** | A worker has no mapping of another run, and a recovery leaves nothing to repair. |

Each array is made over a `Span`, and every view of it keeps that alive. So "has the task kept anything?" is one comparison of a list's head.
The check has to come before the outputs are handed on, and before their checksums.

Since an arena now belongs to one board, its allocator moved onto the board, under the same lock. A worker takes exactly the bytes of each output,
and the last reader frees them, so slabs and the messages about them are gone. An `empty` array of which only the first rows are returned gives the rest back.
The series of 1,000 floats now takes 9 MB. Mappings double as the arena grows, so a run works under `ulimit -v`.

Workers and the vault open an arena through `/proc/PID/fd`. Passing descriptors would need a second socket beside each event loop's transport.
It does not work across user namespaces, but the agent's children are always in its own.

## What it costs

Thread CPU time of a task's bookkeeping, as the median of 3,000, against plain arrays over one mapping. Three runs agreed within 3%.

| Inputs | Without protection | With it | Of a 1 ms task |
|---|---|---|---|
| 3 | 1.9 µs | 4.3 µs | 0.24% |
| 28 | 9.0 µs | 17.0 µs | 0.8% |

That leaves out the second set of page tables, which each worker fills once. A task that keeps an array pays 40 µs, and then a fault for each page that its worker touches again.

## Writes past the end

A Numba loop that was off by one changed the next block in the arena after its checksum. The partner refused that copy, the leader blamed the sender's disk,
and after three refusals another user's run lost the node for 30 s. A row of known bytes behind each `empty` array caught that, but a longer jump
still reached another block. So each array is now mapped by itself, in a stretch of addresses that holds nothing else, and the signal handler notes a write beside it.
A small array is private and is copied, which is quicker than mapping it and needs no whole pages. The vault now tells a block that changed in memory from a bad copy on disk: the first time in a run it costs a recovery, and the second time fails the run.

## The same bytes

Copying a structured array goes field by field, so its padding kept whatever the arena had held. Padding is now zeroed, also inside pickles and for long doubles.
An array in Fortran's order was silently turned into C's. Every array that its rows alone do not describe now goes through pickle, which needs no copy to read either.
`split` on such a block gives each reader all of it, with a note of which rows are meant.

## Large graphs

A legal step of 900,000 rounds got healthy nodes evicted: the agent decoded and posted it for several seconds without a heartbeat.
Workers now pack a graph into plain words, and the agent posts 50,000 of them in one turn of its loop. `journal/replay.md` has the loops.
