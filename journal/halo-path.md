# Taking halos and lending off the agent

## The problem

A halo crossed four processes and both Python agents. A hop took 360 µs where bare TLS takes 55, and an agent took 0.65 of a core for 16 workers.
Lending a core went through the agent as well: the simulation's worker gave its row back, and the agent woke the analysis's. On real MD, which waits
for halos in every timestep, tasks filled 0.45 of the cores in a vapour and 0.69 in a melt.

## Options

| Design | Why, or why not |
|---|---|
| Workers send their own halos | The fewest wake-ups. But it puts a node's TLS key into processes that run user code, and needs a link for each worker and peer. Not built. |
| A separate process with Python threads | It has a GIL of its own, and costs 15 MB and a process for each node. Its threads would still share that one GIL. Not built. |
| Threads in the agent that call the stream from Python | Built. It remains as the path for a Python whose OpenSSL cannot be called directly: make `NativeStream.native` return `None` to measure it. |
| **Threads in the agent that loop in compiled code** | Built and kept. They call OpenSSL through the addresses that `net/libssl.py` already has, so building needs no OpenSSL headers. |

Either way, the threads need three things of the board: the table of addresses (`replay.md`), the arena's allocator (`write-once.md`), and an outbox for each peer.
A link serves one generation of one run, so it needs no routing, and a broken link is exactly one recovery. It shares the agent's port: one byte before the handshake tells them apart.

The second change is that one worker serves both programs on its row. When its queue is empty it takes from the other, and when both have tasks it compares two numbers that the agent has set.
The brief gives each program its own workers. They had the same program loaded anyway, so this also halves their number.

## Each change by itself

Six VMs of 8 vCPUs ran every variant, three of them in reverse order. These are the medians. The VMs were noisy: the same variant ranged over 15 points and a factor of four.

| Variant | 26 neighbours, 1 ms, 2 × 4 cores | A hop of 1 KB, µs (bare TLS: about 55) |
|---|---|---|
| 93c67b4: through the agents | 0.648 | 436 |
| Compiled links and replay, but lending through the agent | 0.679 | 158 |
| Lending on the board, but links that take the GIL | 0.748 | 245 |
| **All of it** | 0.777 | 137 |

So links shorten the hop, and it is lending that fills the cores. We had expected the reverse. Replay was not measured apart from the links.

| Smaller change | Gain |
|---|---|
| An idle worker stays awake for 0.3 ms, and yields to any other thread | A hop fell from 346 to 200 µs on one VM. Waking a halted vCPU costs up to 100 µs. With 2 ms it was 209. |
| Outputs are copied by compiled code, and blocks pickle on a short path | For 28 halos in and out, the work around a timestep fell from 38% to 25% of its kernel. |
| No shipping from a node that sends copies over 70% of the time | On 16 VMs that were bound by their network, a melt took 4.0 s a step with shipping and 3.0 s without. The gate acts only once the meter has risen, and shipped bytes did not clearly fall. |

## What went wrong

**Cython took the GIL where we had not asked for it.** A `nogil` function that may return NULL without an error asks Python whether there was one. So a link thread wanted
the GIL while it held the board's lock, whenever a step was closed or the zone for small blocks was full. The agent held the GIL and waited for the lock, and after a second the board
counted as broken. No test had enough halos to fill that zone. The first run of 19 million atoms recovered twice in about a minute. A Python variable in another function took the GIL on every read and write.
We now read the generated C for such calls, the agent waits for the lock without the GIL, and a test delivers blocks while the interpreter is blocked.

**Small blocks split the gaps of large ones.** With one allocator for all sizes, a node held seven pieces where the formula allows six. Blocks up to 256 KB now have a zone of their own.

**A board has to outlive an attempt.** A node can leave a run and come back within one generation, and a peer may hear of that first. Halos that arrived in between would have gone to the old board.

## What is left

On 2 × 16 cores, cores now wait for less than 5% of the time. The rest of the loss is the runtime's own work in the workers:

| Share of the cores | Melt | Vapour, whose tasks are the shortest |
|---|---|---|
| Around tasks: making 28 arrays, unpickling the call, storing 28 outputs | 6% | 14% |
| Unfolding | 2% | 7% |
| Links and vault | 3% | 4% |

Making and describing the arrays takes 65 µs a task with warm caches. NumPy's C interface might bring that to 15, but the agent must not load NumPy, so it would need a second compiled module.
Giving a task all its halos as one array would do as well.

On 16 VMs the network is the limit. A node gets about 80 MB/s through its tunnel, and has 120 MB of second copies a step besides 5.4 MB of halos a timestep. That makes a roofline
of about 1.5, 2.2 and 4.9 s for 1, 10 and 50 timesteps. Snapshots grew by a quarter when they began to hold the forces, and handing those on in memory would win that back.
The VMs' default congestion control, BBR, gave 4.3 s a step where CUBIC gave 3.5, in one run each.
