# What second copies cost

**Problem.** Saving may cost 3 core-seconds per GB over all legs, and Python's TLS alone was known
to take 2.3. All figures are from shared 32-core VMs under other load, with variants run in turns.
Trust the ratios. `python -m benchmarks.vault` has the workloads.

## TLS

Core-seconds per GiB over loopback, sender + receiver:

| | 1 stream | 2 | 4 |
|---|---|---|---|
| `SSLSocket` | 2.2 + 1.5 | 1.8 + 1.9 | 1.6 + 2.8 |
| Memory buffers, 256 KiB a system call | 1.0 + 1.1 | 1.2 + 1.4 | 1.4 + 2.9 |

`TCP_CORK` did not rescue the socket (1.4–1.9 to send). Python handles one 16 KiB record a call
and gives up the GIL each time, so parallel receivers fight. The first vault therefore used memory buffers, and
two links that took turns: four streams cost 4.9–5.3 core-s/GB against 3.8–4.6 for one, and were no faster.

## One core was not enough

At 1.5 GB a node, efficiency was 0.64 and the simulation waited at the lag limit for a third of the run, yet saving
cost only 2.8–3.1 core-s/GB. So the limit was the vault's share of the cores. Tasks keep every core busy, a thread
beside one gets half a core at best, and a thread that is preempted with the GIL stops all the others.

Two vaults on six CPUs, each CPU with a spinning process, show it. A step of 1.5 GB each must take under 3 s:

| | Streams | Seconds a step | Core-s/GB |
|---|---|---|---|
| Memory buffers, taking turns (0fa6586) | 2 | 3.9–4.2 | 1.6–1.8 |
| Memory buffers, a file for each large copy (9c60c81) | 2 | 4.2–5.2 | 1.8–2.0 |
| | 4 | 6.1–6.4 | 2.0–2.3 |
| **OpenSSL's own loop** | 1 | 3.2–3.6 | 1.7–1.8 |
| | 2 | 1.9–2.1 | 1.7–1.8 |
| | 4 | 1.7–1.9 | 1.6–1.8 |

OpenSSL's buffer filter calls the TLS filter below it until a read is complete. So one call through `ctypes` moves a
megabyte without the GIL, and needs no compiler or headers. It is the library that Python's `ssl` has loaded, and the
other end may be any TLS client. Its context copies its demands from the one that `ssl` has made, and the tests hold both
to the same refusals. `ssl` stays as a second path: a Python with OpenSSL built in offers no library to call, and the system
may have none. The guess that this would also make each byte much cheaper was wrong: a quarter of the cost is AES, and most
of the rest is the kernel copying and clearing pages. Whole runs went from 0.64 to 0.89.

| Also tried | Result |
|---|---|
| Kernel TLS | This kernel has none, so it is unmeasured. |
| Helper processes for streams | Not built: each is an interpreter's memory, and segments would need locks across processes. |
| `O_DIRECT` | 2.5–3.4 GB/s against 5.4–6.7 through the page cache, to save 0.1 core-s/GB. |
| Huge pages in the arena (`MADV_COLLAPSE`) | Another worker's first write falls from 0.40 to 0.04 core-s/GB, but fresh pages rise from 1.07 to 2.2. |
| **`MADV_POPULATE_READ` before a large output** | 0.12 and 0.62. Asking to write is slower (0.22), as it maps one page at a time. |
| Buffers of 64 KiB to 4 MiB, `TCP_NOTSENT_LOWAT`, Reno | All within the noise. |

## The disk's limit

`snapshot-disk` used to ask for 1 GB/s of a disk that takes 5.5, and its probe wrote fresh files, which flatters us.
It now asks for 15 GB/s, and the limit is the best of three rounds of overwriting four files. By that measure the share
rose from 0.24 to 0.73 over 20 steps, and one run of 60 steps reached 0.865: the goal of 0.9 is missed. With three
or six streams, on another VM, it was 0.29–0.70, with the device busy 99% of the time and 16 to 87 requests in flight.
So two streams stay. Plain writers show where the rest goes:

| | GB/s |
|---|---|
| Four files, overwritten | 5.2 |
| Files of 64 MiB, each with its fsync | 4.5–4.9 |
| The same in unaligned megabytes, as second copies were written until this was found | 3.6–4.3 |
| The first write to a file, on this virtual disk | 1.2–4.1 |

## Wake-ups

In a real run with 26 MB a step, four vaults took 0.5 cores, of which bytes explained a third.
Pieces came one by one as partitions finished, and each paid for its own wake-ups and fsyncs.
Core-ms per step and vault, in three runs of `paced`:

| | | | |
|---|---|---|---|
| Each copy at once | 64 | 61 | 53 |
| A step's copies gathered (commit 519da5e) | 40 | 36 | 31 |
| + `SCHED_BATCH` | 38 | 32 | 35 |
| + all threads on one CPU, without `SCHED_BATCH` | 35 | 24 | 33 |
| **+ both** | 34 | 25 | 26 |

Gathering uses no fixed delay, which would slow down millisecond steps. The record says how many
partitions the node has, so the batch leaves with the last one, or at 8 MiB.

One CPU was a surprise. A profile of near-empty steps showed a third of the time in waking
threads, at 20,000 futex calls a second. Confining the vault took such steps from 73–150 a second
at 8–12 core-ms to 111–312 at 3–7.5. Bulk needs more than a core, so it ends the confinement.

## Telling dead from slow

`TCP_USER_TIMEOUT` also counts the time for which a healthy peer keeps its window shut, as it does
behind a slow disk. The sender reads `TCP_INFO` instead, and gives up when data or probes have gone
unacknowledged for 4 s. A receiver without space never blocks a stream: it answers "full", and the
sender offers again, so the oldest step can pass later ones.

## Lanes overtake each other

With several lanes, steps no longer arrive in order. On a nearly full disk, steps 2 and 3 could take the room that step 1 would need
once it was the oldest, and the run then waited for space for ever. An existing test caught it, in 15 of 96 runs on an overloaded machine.
A later step now also leaves room for each earlier one that has not come: 0 of 96. Sending in step order would have cost the overlap between steps.

## A heap for every thread

A node's memory rose from 88 to 99 MB over four runs on one cluster. The long test had missed it, since it is one run. On three local
nodes, short runs of 64 partitions then added 0.9 MB each to a vault, measured after its links and threads had ended.
We first suspected the cache of recent results, which is emptied. The map of the process showed hundreds of heaps of 1 to 3 MB:
glibc gives a new thread its own, up to eight for each CPU, and each kept the buffers of the last link that used it.

| Option | A vault after 200 runs |
|---|---|
| As it was | 248 MB |
| **One heap, trimmed when no run is active** | 53 MB, from 27 at the start. The rest is the index of the copies that it still holds. |

One heap means one lock, but nearly all allocation is under the GIL anyway. Three alternating quick runs of `snapshot-node` gave 0.849, 0.851 and 0.873
before, and 0.847, 0.848 and 0.874 after. `snapshot-disk` gave 0.230, 0.259 and 0.280, against 0.224, 0.269 and 0.298.

## Blocks that have not changed

On slow links, second copies bound a run, and `md` sent the same 32 bytes an atom of starting points in every step.

| Design | Outcome |
|---|---|
| A copy that refers to a block in an earlier segment | Not built. It would also save the write. But a segment could no longer be reused when its step is obsolete, and one rotten block would ruin many steps, so that "two copies" of a step would no longer be that step's own. |
| The partner says which blocks it wants | Not built. It costs small copies a round trip. |
| **The sender leaves out what the partner last confirmed, and the partner copies it from its disk** | Chosen. The stored format, the checksum and the acknowledgement are as before. If the earlier copy is gone or bad, the checksum fails, and the sender sends it all. |

With `benchmarks.vault bulk /dev/shm --gb 0.3` on a busy machine, saving takes 2.6 to 2.9 core-s/GB, and 1.0 to 1.3 with `--unchanged`. The benchmark had always
sent the same bytes, so it now renames its blocks in each step.

`md`'s starting points changed with every atom that crossed a border. They are now a base, and the rows that have left it and the atoms that have come, until those reach a quarter.
In random walks over 40 steps, with partitions 15 wide, that sends 4% of the bytes with hops of 0.01, and 26% with hops of 0.3. A snapshot's ids and types are reordered by any migration, and are still sent.
