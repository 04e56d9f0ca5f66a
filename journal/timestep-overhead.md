# What a timestep costs the runtime

## The problem

At 1,200 atoms a core, a node runs one task of 0.2 to 3 ms on each core at the same instant. Each has 20 to 30 inputs and as many outputs, and all wait for each other.
Workers spent 351 µs around a task of 200 µs, and cores waited for twice that.

The test below is a *lattice*: one partition for each core, 26 neighbours, a task that spins for 200 µs, messages of 2 KB, and a table of 240 KB that each task returns unchanged.
Unless it says otherwise, a figure is one run on 2 × 4 cores of a shared VM, where equal runs differed by a quarter. Times inside the board come from timestamps that were patched into its generated C.

## Each change by itself

| Change | Lattice, µs a turn | Of that, around the task |
|---|---|---|
| Before (7082ab6) | 1,281 | 351 |
| Compiled inputs and outputs, fewer copies, a loop's call unpickled once, spare extents, fewer system calls (b7fa7a4) | 1,053; 975 | 179; 160 |
| A shorter hold of the lock, spinning for it, no call to wake a core that is awake, tasks on the core that has their data, TLS records of 16 KB (be7b090) | 654 | 93 |
| Everything, three runs at a busier time | 780 to 814 | 127 to 140 |

The parts of each row were not measured apart, except as follows.

**The task's path.** Making 28 arrays takes 5 µs, describing 28 outputs 5 µs, and memory for `lockstep.empty` 0.1 µs. The arrays come from NumPy's table of C functions, which only a worker asks for,
so the build needs no NumPy headers and the agent loads no NumPy. EAM's share of overhead fell from 0.20 to 0.12.

A slice stays in place only if it begins at a multiple of 64 bytes. On another node every block begins so, and some libraries' digits depend on alignment.
A small slice of a large array is copied too, or a series of floats would keep gigabytes alive. Tasks that the agent hands out still copy an input that they return.

The first cache of calls was keyed on their bytes alone. A second program in one process then got the first one's task, and wrong results with `run_inline`. The key now counts the loads.

**The lock.** A worker held it for 6 µs when it had the node to itself, and for 20 to 25 µs among four. So the cost was cache lines that other cores had written, and not instructions.
Fetching them together, level by level, and giving each row the memory that it freed itself, made it 9 to 12 µs. The mean wait for the lock fell from 76 to 13 µs with four tasks for each core:
200 tries had ended in a sleep, and waking cost far more than the hold. Waking a worker that was only spinning had cost 13 µs a time.

A design with a lock for each cell and address would let workers finish side by side. It was not built, since about ten places would need atomic counts and each could give a wrong answer.
With 16 workers the one lock was still taken for 150 to 270 µs of every round.

**Links.** A sending thread moves about 1 GB/s here, of which AES-GCM in OpenSSL 3.0 (2.2 GB/s) is half. A link that falls behind now opens more (9a521b9). On 2 × 16 cores of a quiet machine, one run each:

| | Lattice, µs a turn | Its wait for the network | EAM, 1,600 timesteps |
|---|---|---|---|
| One link | 1,631 | 689 | 8.3 s |
| **Up to four** (five are now allowed on 16 cores) | 1,233 | 427 | 7.8 s |
| Up to four, each thread pinned to a core | 1,533 | 437 | 9.1 s |

Pinning lost, probably because a pinned thread stops a task while other cores spin. Spinning for 3 ms instead of 0.3 before sleeping gained nothing on EAM (3.3 and 3.9 s against 3.2 and 2.6).
Idle workers cannot use `SCHED_IDLE` to draw the link threads to their cores, since leaving that policy needs a privilege.

[Links now run on the workers' own cores](links-on-idle-cores.md), which replaced most of that.

## The second pass

Real tasks leave the caches cold. These are medians in µs on 2 × 8 cores, from one traced run each.

| Part of a task's path | Before | After | What changed |
|---|---|---|---|
| From taking the task to its function, without making its arrays | 11.6 | 5.2 | `board/calls.pxi` replaces the Python around a task. An idle worker reads its CPU clock while it waits. |
| From the function's end to the lock, without its outputs | 13.7 | 6.3 | The same |
| Filling the outputs, under the lock | 5.2 | 3.1 | `board/prefetch.pxi` follows the pointers to the waiting tasks, before the lock is taken. |
| Waiting for the lock, at the 90th percentile | 31 | 16 | The same. Fetching costs 1.6. |
| Posting the next turn, at the 90th percentile | 21 | 20 | Fetching its boxes early gained nothing. |

Numba gives its arrays a dtype that equals NumPy's own but is another object. So every array that a kernel returned had missed the compiled path, which we saw only by counting the calls of the slow one.

The one lock stays. With 16 workers and EAM, the median wait for it is 1 µs and the mean 12, in a round of 1,000. With a thermostat and twice as many messages the mean is 42,
but those who wait are mostly the early ones, and a round ends with the last.

## Analysis beside a lattice

We feared that one core lost to a long analysis task would double every timestep meanwhile. Lending between rounds was compared with the policy `turns`, in which the analysis goes first on all cores.
The lattice had tasks of 1 ms and 200 turns a step. These are µs a turn, in two runs each; without analysis a turn took 1,675 and 1,768.

| Analysis in each step | Its work | Lending | Analysis first |
|---|---|---|---|
| Two tasks of 30 ms for each core | 300 | 2,050; 2,035 | 1,989; 2,083 |
| One task of 50 ms for each node | 63 | 1,803; 1,818 | 1,904; 1,861 |

Much analysis spreads over all cores by itself, because each core that a slowed lattice leaves idle takes some. Little analysis halves the lattice's speed, where going first would stop it.
So lending stays, with no new rule. An earlier set of runs on a very busy machine favoured `turns`, but had the run without analysis as its slowest. Nothing was measured on 2 × 16 cores.

## A global sum

`allsum` declares ordinary tasks with a mark, and the board does those whose inputs it can read. So there is one definition of the result, and errors come from Python.
A tree by partition number leads up to at most 32 roots, which all send each other their sums: up to 32 partitions need one hop, where `allreduce` needs two to four.
Sums along a tree of nodes would send fewer messages, but only exact sums would then give the same bytes on any cluster. That was not built, and the gain of `allsum` in a whole run has not been measured.

## Steps of one shape

A stand-in for `step.number` that notes its uses cannot work: `range` and indexing read a subclass of `int` without calling it. So reading the number simply prevents reuse, and `counter` and `when` are the ways around that.
The agent cannot call a program's code, so the worker asks each `when` question for the next 63 steps, and sends a bit for each. A graph is reused only after it came twice in a row, lest a function that draws a seed get the same one for ever.

| | Every step unfolded | With reuse |
|---|---|---|
| 128 near-empty partitions, 100 steps | 4.42 s | 2.90 s |
| Core time of unfolding there, for each partition and step | 2.07 ms | 0.12 ms |
| Unfoldings of `md`'s simulation: SNAP, 8 partitions, 40 steps | 328 | 56 |

Such a step now mostly waits for its copies and its commit. With 0.26 ms in workers, and the agent's and the vault's work on top, it misses the goal of 0.3 ms.
The analysis of `md` is still unfolded for each step, at 4 ms a partition, because it reads the positions to size its tasks. So is a simulation with a barostat, or one that a LAMMPS script drives.
