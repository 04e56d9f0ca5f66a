# The time between a gang's steps

## The problem

With steps of a quarter of a second, `md`'s ranks stood still for 40 to 67 ms after each, on 4 cores and on 32 alike. `python -m benchmarks.gang.gaps` shows this from a trace.

The roofline is the analysis's CPU time spread over all cores. On 2 × 16 cores at 1,200 atoms a core, that was about 12 ms. The rest was one chain of tasks on cold caches:
unfolding 8 ms, neighbours 6, tracing 8, compressing 7, and the hops between them. On 2 × 2 the limit is CPU time instead, in core-ms a step:

| The analysis | Around its tasks | Unfolding | Agents | Vaults | Links | Idle |
|---|---|---|---|---|---|---|
| 55 | 44 | 45 | 36 | 32 | 11 | 26 |

So three quarters of that CPU time are the runtime's. What the services do during a turn costs far more, since all ranks wait for the one that they preempt.

## Options

| Option | Outcome |
|---|---|
| One pause for two or three steps | Built, on 2 × 2: 337 and 293 ms a step, against 306 and 282. Little of the pause is idle there, and the vaults' work moves into the turns. Dropped. |
| A waiting rank lends its core | Not built. `md`'s waits last microseconds, and a task takes milliseconds. The [ceiling](gang-cores.md) for MPI codes is 2 to 11%. |
| One core of each node stays with the analysis and the services, and the gang does not pause | Chosen where it is cheaper: a step divided by the node's other cores must be under 50 ms. |
| Reuse the analysis's graph | Chosen. Unfolding fell from 45 to 8.5 core-ms a step, all of it in the first three of 40 steps. |

**The spare core** needs an [elastic gang](elastic-gangs.md), but any gang that leaves a core on every node goes on without a pause. If the analysis falls two steps behind on some node,
the next fence tells all, and they pause once. So a drifting analysis needs no other rank count. The agent keeps to that core during turns, and the vault follows it unless it has bulk work.

**Reuse** needed the step's clock as a block, and `rows_at_most` in place of reading the positions. A box that changes, a dump in every step or a moving camera still unfolds each time.

## Measured

Seconds for the ten steps of `lj`, in turns, at 8b3033c2. The virtual machine's host was overloaded, most of all in the first runs, so **only the pauses are reliable**.

| | No spare core | A spare core | Mean pause in ms, without and with |
|---|---|---|---|
| 2 × 16 | 41.1, 6.0, 5.0 | 10.9, 24.1, 4.6 | 62, 40, 38 and 11, 38, 15 |
| 4 × 7 | 6.5, 4.7 | 5.0, 4.3 | 34, 32 and 10, 9 |
| 8 × 4 | 5.9, 5.7 | 5.4, 5.3 | 38, 38 and 14, 10 |
| 2 × 16, at 30,000 atoms a core | 10.8, 8.3, 7.5 | 7.6, 6.6, 7.0 | 162, 147, 146 and 184, 155, 130 |

In the quietest round the spare core gained 7 to 9% in each row. That raised the limit from 40 to 50 ms, so that seven cores get one. Four do not: the gain there may only show how badly `lj` scales at this grain.

On 2 × 16 with the services free to roam, the times were 12.1, 4.8 and 5.2 s, with pauses of 21, 6 and 6 ms. So **keeping them to the spare core has no proven gain.** Time it again on quiet cores, and delete it if it has none.

The share of the cores in tasks **misses 0.8**: 0.56, 0.62 and 0.57 on 2 × 16, 4 × 7 and 8 × 4 in that round, and 0.63 on 2 × 2. Most of the rest is now waiting within turns.

## Small things

- The launcher woke the rank on its own core before the others, and that rank then took the core. That rank now comes last.
- The fork server imports the launcher's modules, so a launch need not.
- `declare_anywhere` routes atoms once and not three times, since the origins of `msd` stay with the cells. `msd` has three tasks fewer.

## Wrong guesses

- That the analysis's own work or its hops were the largest part. Unfolding was.
- That the work around a task has one hot spot. It is 0.4 ms of pickling on cold caches, spread evenly.

## Next steps

- Nodes with under 7 cores mostly still pause, and have the table's costs. Fewer and larger partitions would cut most of them.
- Unfold with the box as a block, so that `npt` and open boxes reuse their graphs. LAMMPS's analysis reads a report in each step, and never reuses.
- A run of three seconds loses a fifth to its start and end: forking ranks and workers one by one, their first page faults, and two commits.
- On a local run, the controller, the ledger and the client preempt ranks too.
- Independent ranks hold their rows until the last has ended, and their analysis cannot begin before.
