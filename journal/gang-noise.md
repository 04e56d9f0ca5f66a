# What ranks lose within a turn

## The problem

On 4 × 8 cores, [LAMMPS's gang](lammps-as-a-gang.md) lost 11 to 24% against the ideal peer, mostly within its timesteps. We suspected the non-blocking collectives.
But `indenter` lost hundreds of microseconds in each timestep, which has only a few of them.

So we recorded every context switch of that job on 2 × 2 cores, with `perf record --switch-events`. During turns, these took a rank's core:

| | ms a second | Wakes a second |
|---|---|---|
| Each agent | 18 | 60 |
| Each vault | 8 | 48 |
| Each launcher | 3 | 11 |
| The ledger and two controllers | 40 | 198 |
| The client | 13 | 51 |

All ranks wait for one that is preempted, so these times add up over the nodes unless they overlap. For four nodes the sum is 17%, which is the size of the loss.
Only about a quarter of it falls in a turn's first 0.1 s, when the step before is saved. Most is periodic. The pause between two turns took another 50 to 80 ms in steps of 1.4 s.

## Options

| Option | Outcome |
|---|---|
| All services' periodic work falls on the same instants of the wall clock | Built in 9fe3cd51. No gain, so it was dropped. |
| The agent and the vault keep to the core of the rank that waits most | Tried. The gain was within the noise. |
| A free core on each node: 30 ranks on 2 × 16 | It removes the pause, and the turns grow by as much. |
| MPI's blocking calls, without the alarm | No gain. |
| Tick less often during turns | Not built. Leases, evictions and the watch for hangs all count on the ticks. |
| Services that run only when a rank yields | Not built. The slowest rank never yields. |
| **Huge pages for the heap of a LAMMPS with several ranks** | Chosen. See below. |
| 16 `pause` instructions in each poll | Built in 1430b767. No gain, so it was dropped. |
| **An earlier trial of replays** | Chosen. ReaxFF's turns are [13% shorter](gang-state.md#the-rules) after it. |

These are milliseconds for a turn on 4 × 8 cores of a virtual machine, as the median of a run's five or six. Each column is one series, taken in turn. A star marks a run during which the host was plainly overloaded.

| | Charges | ReaxFF | Indenter | Indenter | Indenter | Indenter |
|---|---|---|---|---|---|---|
| `mpiexec`, as a mean | 1,888 | 2,357 | 1,441 | 2,958* | 1,663 | 1,598 |
| The gang before | 2,624* | 3,321 | 1,668 | 10,539* | 2,018 | 1,777 |
| Huge pages | | | | 2,003 | 1,969 | 1,762 |
| With the beat too | 2,025 | | 1,600 | 2,113 | 1,917 | 1,773 |
| Those two, and the services on the idlest rank's core | | | | 1,966 | 2,086 | 1,673 |
| Those two, and `pause` | 2,189 | 2,911 | 2,126* | | | |
| Those three, and blocking calls | 2,027 | 2,789 | 1,635 | | | |
| Those three, on 30 ranks | 2,092 | | 1,744 | | | |

**The guess that the services explain the loss is unproven.** Neither a common beat nor a free core closed the gap, and runs differ by as much as any of these options could gain.

Huge pages alone were timed in plain `mpiexec -n 4`, through glibc's tunables. These are seconds for a step, as medians of four runs in turn on a shared virtual machine, with the range.

| | Charges | Shear | Indenter | ReaxFF |
|---|---|---|---|---|
| Small pages | 0.73 (0.69–0.78) | 0.87 (0.82–0.89) | 0.88 (0.83–0.91) | 1.42 (1.37–1.44) |
| Huge pages | 0.69 (0.65–0.71) | 0.82 (0.82–0.89) | 0.84 (0.82–0.87) | 1.32 (1.31–1.35) |

With the chosen options, the four jobs had [0.81 to 0.84](../docs/reference/performance.md#scripts-as-gangs) once under way, against 0.76 to 0.89 on another day. So the median did not move.
Shear had 0.81 twice, where it once had 0.89, and was not timed in turn with the old code. The indenter's other run had 1.18, while the host was overloaded.

## Next steps

- Record the context switches of 32 ranks on a machine with no other tenants. About 10% are still lost within turns.
- The pause of 60 ms is the analysis's chain of tasks, a quarter of it unfolding. LAMMPS's analysis never reuses its graph.
- ReaxFF spends 7% in the wrappers of the old versions of `pow` and `exp` to which the wheel binds, and in their underflows.
