# LAMMPS's gang on separate machines

## The questions

In [the one try so far](md-many-domains.md#the-answer-no-faster), a gang with PPPM on 16 machines had not ended its first step after 48 s.
That was a hang, or the cost of a round trip of 2 to 5 ms. One machine cannot tell, since its ranks share a kernel and a processor.

1. Does a gang run on separate machines, with the bytes that as many ranks give on one?
2. Does it keep those bytes when a machine loses power, and how long is the gap?
3. On 16 machines, how much of the time is LAMMPS's loop and the analysis?

## The answers

At 8b3033c2, on 4 and 16 virtual machines of four cores, as a confined cluster with default settings and a rank on each core. Each rank had about 1,200 atoms.
Traffic went through tunnels that use the same cores. MPI's round trip took 0.9 to 2.1 ms, and a sum over 64 ranks 8.8 ms.
The scripts are `indenter` and `charges` of `benchmarks.lammps.ideal_peer` with shorter steps, and a tantalum crystal under SNAP.

**It runs, with the same bytes.** All seven runs had the results and frames that as many ranks gave on four cores of one machine.

**The latency explains the earlier try.** On 16 machines a timestep with PPPM took 0.5 s or more, so 100 take at least 49 s. That very job, with 48 ranks, was not repeated.

**A power loss cost one recovery.** One of four machines, which had no controller, lost power in step 13 of 40 and stayed off. The run went on about 2.4 s later, with 16 ranks on 12 cores.
The longest gap between results was 4.8 s, in steps of 1.5 s. That is one trial, in which the lost machine's connections were reset. A silent loss was not tried.

**Only SNAP comes near 0.9 of the ideal peer.** No `mpiexec` ran, so these are the ranks' own timings, in seconds a step.
*Loop* is from LAMMPS's log, which covers only the last step. *Plain* is the unchanged library, called through mpi4py within one turn of a gang, and so with our settings of MPI. The analysis adds 0.02 s to either.

| | Timesteps a step | Lockstep, steady | Loop | Plain | (Loop + analysis) ÷ Lockstep | With the start |
|---|---|---|---|---|---|---|
| SNAP, 16 machines | 10 | 2.82 | 2.55 | 2.41 | 0.91 | 0.87 |
| `charges`, 16 machines | 5 | 3.23 | 2.47 | 2.43 | **0.77** | 0.56 |
| `charges`, 4 machines | 5 | 2.11, 1.54 | 1.85, 0.88 | 1.13, 0.65, 0.88 | 0.89, 0.58 | 0.83, 0.62 |
| `indenter`, 4 machines | 20 | 1.82, 1.24 | 1.72, 1.17 | 1.18, 0.76, 0.90 | 0.95, 0.96 | |

Against the plain library, the first two rows have 0.86 and 0.76, and the last two about 0.5 and 0.6.
All these figures are rough. Each is one run of 14 or 16 steps, and the plain library's own time varied by 1.7 times. Results also came in bursts: most gaps of `charges` on 16 machines were near 4.1 s, which would give 0.6.

## Leads

- On four machines, the gang's loop was mostly slower than the plain library's, and on 16 it was not. Time them in turns, with more steps. The non-blocking calls of `image/mpi.c` are the first suspect.
- Count the sums and barriers between two steps. At 9 ms each, they may be much of what lies outside the loop.
- `charges` with 16 ranks took 11 s on four cores of one machine, and 20 or 31 s on four machines. The advice and the number of nodes [now heed the latency](sizing-gangs.md), but the number of ranks does not.
- In the steady steps of `charges` on 16 machines, the time under `simulation` added up to less than zero. The whole run's was positive. The likely cause is in `idle_time.py`, which counts a turn as work while it runs, and takes its waits off when it ends.
- `md`'s `clusters` on 4, 8 and 16 machines was not run.
