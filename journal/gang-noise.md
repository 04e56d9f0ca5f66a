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
| **Periodic work falls on multiples of its period on the wall clock** (`beat.py`) | Chosen. No period grows, and a clock that is set moves only the phase. Nodes still report at different ticks. |
| Tick less often during turns | Not built. Leases, evictions and the watch for hangs all count on the ticks. |
| Services that run only when a rank yields | Not built. The slowest rank never yields. |
| **Huge pages for the heap of a LAMMPS with several ranks** | Chosen. See below. |
| **16 `pause` instructions in each poll** | Chosen, from [one noisy series](lammps-as-a-gang.md#measured). Its gain by itself is unproven. |

Huge pages alone were timed in plain `mpiexec -n 4`, through glibc's tunables. These are seconds for a step, as medians of four runs in turn on a shared virtual machine, with the range.

| | Charges | Shear | Indenter | ReaxFF |
|---|---|---|---|---|
| Small pages | 0.73 (0.69–0.78) | 0.87 (0.82–0.89) | 0.88 (0.83–0.91) | 1.42 (1.37–1.44) |
| Huge pages | 0.69 (0.65–0.71) | 0.82 (0.82–0.89) | 0.84 (0.82–0.87) | 1.32 (1.31–1.35) |

## Next steps

- A script's default rank count could leave a core free on nodes of 32, as [an elastic gang does](gang-pauses.md). That costs 3%, and takes all services off the ranks' cores.
- The vault's tick is not on the beat, since its clock is the simulation's too.
- A state is priced at 3 ns a byte, which leaves out `whole_state`'s restart file. The trial may therefore come too late, and until then every step saves a state.
