# Where the time goes

All figures are for 0.9.1, on virtual machines with AMD EPYC processors. `python -m benchmarks.main_job peer file:auto --table` prints such tables, and [the benchmarks' page](../benchmarks/README.md#the-main-job) describes the job.

**On one machine the main job takes 1.4 times its limit, and on 128 machines 5.9 times.** There the cores mostly wait, for halos that overlap no work and for the slowest machine.

## The main job on 128 machines

This is **not the lab's 512 × 32 cores**, but 128 × 7, with 1,075,200 atoms. It is one run of the run file under `auto`, with `--phase-steps 2 --timesteps 200 --pixels 320000`: two fifths of the work in a step, as whole frames would approach a result's 512 MiB.
Traffic went through tunnels, with a round trip of 2 ms or more, and the machines' speeds differed by a factor of two or more. The last snapshot came too late to be checked, but each step's energy for an atom is within 1.1% of that on 32 machines, which passed.

| Machines × cores | Took, after the first step | The limit | Times the limit | The start |
|---|---|---|---|---|
| 2 × 16, on one machine, the whole job | 136 s | 97 s | 1.4 | 6 s |
| 32 × 7 | 103 s | 28 s | 3.7 | 24 s |
| **128 × 7** | **193 s** | **33 s** | **5.9** | 132 s, most of it compiling on new machines |

The limit is the work spread evenly over all cores. On one machine that is LAMMPS's mean time in forces, 64 s, and the analysis's 33 s. No `mpiexec` ran across machines, so there it is the run's own account: on 128, 17.5 s of simulation and 15.2 s of analysis.
The network [alone](#the-network-alone) needs about 24 s for the 1,400 timesteps, and could do that meanwhile.

These are the seconds from the first machine's beginning of a step, as means over the phase. *Work alone* is a machine's work over its cores.

| Phase | Done | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| start | Loading, from the command | 114.3 | 114.5 | 115.5 | All wait for the last to compile. |
| calm | The ranks have their cores | 0.1 | 0.9 | 3.0 | Probably a long task of the analysis, which cannot be suspended |
| | The simulation's work alone | 1.2 | 1.4 | 1.6 | 1.6 times the mean |
| | The simulation | 17.7 | 17.8 | 17.9 | All wait for each other. |
| | The analysis's work alone | 0.9 | 3.2 | 6.4 | More work: 4.3 times the mean, for the partitions that it owns |
| | The analysis | 27.0 | 27.0 | 33.0 | Partition 0 waits for the others' bands. The longest task took 5.6 s. |
| | The result, at the client | | | 47.0 | Its frames, of 200 MB on average, go to the keepers and the client. |
| scene | The ranks have their cores | 0.6 | 1.2 | 2.1 | |
| | The simulation's work alone | 1.3 | 1.6 | 1.8 | 1.6 times the mean |
| | The simulation | 20.4 | 20.4 | 20.8 | |
| | The analysis's work alone | 2.1 | 8.8 | 12.8 | 3.6 times the mean |
| | The analysis | 39.3 | 44.5 | 50.7 | The longest task took 7.9 s. |
| | The result, at the client | | | 66.8 | |
| condensing | The ranks have their cores | 0.2 | 0.9 | 2.5 | |
| | The simulation's work alone | 2.7 | 3.1 | 3.3 | 1.4 times the mean |
| | The simulation | 19.1 | 19.1 | 19.3 | |
| | The analysis's work alone | 1.2 | 2.2 | 4.3 | 3.5 times the mean |
| | The analysis | 27.6 | 29.0 | 30.7 | The longest task took 7.6 s. |
| | The result, at the client | | | 43.6 | |
| drops | The ranks have their cores | 0.1 | 0.7 | 4.6 | |
| | The simulation's work alone | 5.0 | 5.6 | 6.2 | 1.3 times the mean |
| | The simulation | 23.2 | 23.2 | 23.3 | |
| | The analysis's work alone | 1.3 | 2.6 | 5.2 | 4.0 times the mean |
| | The analysis | 29.8 | 34.8 | 36.4 | The longest task took 10.7 s. |
| | The result, at the client | | | 40.0 | |

From simulated to visible, a result took 29 s, and the slowest 53 s. No machine failed. Saving has no row, since the trace does not record it, and no core waited for it.
The last snapshot, of 110 MB, took the client about four minutes more.

The only long tail that holds up the run is in "the ranks have their cores": 0.09 of the time on 128 machines, and 0.06 on 32. So up to the 90%, computing has at most 0.17. These shares include the tail:

| The cores' time | 128 × 7 | 32 × 7 | 2 × 16, the run file | 2 × 16, the script |
|---|---|---|---|---|
| Computing | 0.16 | 0.27 | 0.83 | 0.68 |
| Sending, outside the ranks | 0.002 | 0.002 | 0.001 | 0.001 |
| Disk | 0.000 | 0.000 | 0.000 | 0.001 |
| Ranks that wait for ranks | 0.48 | 0.43 | 0.06 | 0.20 |
| Idle for a task of its own node | 0.17 | 0.15 | 0.05 | 0.08 |
| Idle for other nodes | 0.14 | 0.09 | under 0.02 | under 0.01 |
| The runtime, and other processes | 0.04 | 0.04 | 0.04 | 0.04 |

By the kernels' own counters on the 128, a machine sent 9 MB/s, its tunnel and network interrupts took 0.19 of a core, its host took away 0.65 of its 8 cores (2.8 at worst), and its disk was busy for 0.007 of the time.
**`md` had only 6 of each node's 7 cores**, which is most of the idle 0.17. It leaves one spare at its launch, on the guess that steps are short, and did not take it back in eight steps.

## The main job on 32 cores

These ran in turn on one otherwise idle machine, as 2 × 16 cores, but for the run file's `static:10`, which ran later on another such machine. Each figure is a run. The work of a step was 2.5 s and 1.7 s when calm, 2.5 s and 5 s in the scene, and 11 s and 1.4 s with drops.

| | Steps an hour | Useful | Start, s | Longest gap, s |
|---|---|---|---|---|
| The ideal peer | 352, and 284 while the host was busy | | | |
| Run file, `auto` | 352, 344, and 320 while the host was busy | 0.83, 0.84, 0.83 | 6, and 23 with compiling | 16 to 17 |
| `turns` | 366 | 0.80 | 6 | 15 |
| `static:10`, 11, 12, 13 | 299, 283, 261, 211 | 0.72, 0.67, 0.59, 0.48 | 6 to 7 | 19, 21, 25, 31 |
| Script, `auto` | 285, 284 | 0.64, 0.68 | 9 | 19 to 20 |
| `turns` | 293 | 0.66 | 8 | 18 |
| `static:10`, 11, 12 | 297, 282, 241 | 0.63, 0.60, 0.55 | 9 to 10 | 20, 21, 23 |

- **`auto` gains nothing over `turns`**, and a script under `auto` nothing over a fixed split. The run file has 1.15 times the best split that ran. The costs predict that one, but `static:9` was not tried.
- **Under `auto` a result is a whole step late.** The ranks take the cores back before the analysis's last tasks have run. With drops, a step was simulated after 13 s, its 1.4 s of analysis were done after 26 s.
- "Useful" flatters `auto`. The same work took it a tenth more CPU time than it took `turns`. Judge by steps an hour.
- The renderer expects its tasks to take 0.05 s, whatever the shadows' reach. They took up to 3 s here, and once 7 s.

### The other benchmarks

With their new lengths, the studies' steps took 3.6 to 7.1 s on 2 × 16 cores, in one run of three steps each. LJ had 3.4 s of work, but took 22 s while the host was busy. `frames` had 1.0 s of simulation and 1.9 s of analysis.
Against the ideal peer, one run of the script `even` had 0.90, and one of `half-idle` 0.88. The latter's analysis has only 0.09 of the cores' time, so hiding all of it gives about 1.1.
Tuned LAMMPS, the stranger and the other four scripts have not run on 32 cores at these lengths.

## Why a timestep is slower on more machines

**The question.** With 1,200 atoms a core under SNAP, a timestep of `md` took 14 ms on 2 machines and 45 ms on 32. Is that the votes along the tree, the halos, slow cores, the tunnels' CPU time, renewals, pauses or the analysis?
One machine cannot tell, since its nodes share a kernel and a processor.

Each rank recorded its clocks at eight points of every round. The machines' clocks were aligned by their quickest messages. The *critical path* goes back from a step's end, always to the partner that sent last.
At 5ba0d7c6, `benchmarks/md/probe/` has the patch and its reader. These are milliseconds a timestep, over the last five of eight steps of 150 timesteps, in one run each of `benchmarks.md.machines snap`.

| | 2 × 7 | 8 × 7 | 32 × 7 |
|---|---|---|---|
| **A timestep** | **12.5** | **26.9** | **47.6** |
| The mean machine's forces | 7.2 | 8.5 | 9.5 |
| What the slower machines on the path add | 0.4 | 3.2 | **8.8** |
| **Halos on their way** | 3.2 | 10.7 | **15.5** |
| Votes that come after the halos | 0.0 | 0.0 | 1.9 |
| Between two rounds: meetings, moves and renewals | 0.7 | 1.9 | 5.0 |
| Of that, renewals | 0.2 | 0.7 | 1.3 |
| A step's beginning and end: cuts and cells | 0.2 | 1.2 | 2.4 |
| The pause, with the analysis | 0.8 | 1.4 | 4.1 |
| Partners of a domain | 1 | 7 | 16.5 |
| Rows that it sends in a round, for its 8,300 atoms | 13,000 | 22,000 | 22,500 |

**The halos are the largest part, and they overlap no work.** On 8 and 32 machines, the last stripe left at the very moment at which the last chunk ended. A domain of this size has no interior.
LJ, whose forces take 1 or 2 ms, needs 6, 15 and 35 ms for a timestep.

**Slow machines come second, and they are of two kinds.** On 32, the slowest machine of each round needed 23.6 ms, and the median 8.6. Within a step, the slowest machine's median was 17 ms and the fastest one's 6, with the same number of atoms: the cuts did not follow.
Had they made all means equal, each round's slowest would still have needed 16 ms, since one round in a hundred takes a machine over twice its median.

**Wrong guesses.**

- The tunnels' CPU time is 0.2 of a core in eight. Ranks were in the kernel's queue for 0.02 of their time.
- Votes cost little under SNAP on 32 machines. They matter once forces are cheap or the tree has three stages: 8 ms for LJ on 32, and 5 to 24 ms in the main job on 128.
- Waiting only for partners gains nothing on 32, where a domain's partners are half of all. Replaying the measured forces in that way gives 23.0 ms in place of 23.6. On 128 it saves 7 or 8 ms of 34 to 65.

### The network alone

An earlier form of `benchmarks.md.bare_halos` sent such messages among the same 32 machines, over plain TCP and without computing. These are milliseconds an exchange. Six spinning processes on each machine changed them by 2 ms at most.

| Partners | 8 bytes to each | 135 kB in all | 540 kB in all, as `md` sends |
|---|---|---|---|
| 2 | 5.5 | | 16.5 |
| 6 | 7.9 | | 15.3 |
| 16 | 11.9 | 15.6 | 17.9 |

So `md`'s links are as fast as this network, whose least round trip of 2 ms misleads: an exchange ends with the slowest of hundreds of messages. A lab's network is far quicker, and has not been measured. The slow machines would then be the largest part.

## What the next design must do

1. **Hide the exchange.** Overlap by border and interior cannot do it for small domains. The analysis can fill those waits, which last 10 to 30 ms here, or an exchange can serve several timesteps through a wider halo.
   Faster kernels alone gain nothing here: with forces that cost nothing, this network allows 12 to 18 ms. A timestep of 1.5 times that on two machines is 19 ms, so it needs the halos hidden *and* even machines.
2. **Cross once a round.** Three stages with two partners each would take at least 16.5 ms, and one with 16 partners takes 12 to 18. Fewer bytes help little: a quarter of them saves 2 ms.
3. **Cut by each machine's measured time, within two steps,** also when the atoms are even. That is worth up to 7 ms of each round's slowest on 32 machines. Only slack between neighbours absorbs the other 7.
4. **Take votes off the path,** by deciding several timesteps ahead. Hot atoms renew their lists every 5 to 7 timesteps, which took 7 to 12 ms a timestep on 128 machines.
5. **No long task may hold a core that a rank needs.** On 128 machines the ranks spent 3 to 5 s of each step before their first round, much of it until the last node had its cores.
6. **Finish a result before the next step takes all cores,** or beside it. And use the spare core from the first long step on.
7. **Spread the rendering.** The busiest node owns four times the mean, and partition 0 and the client then add 4 to 16 s to each result.

## Choosing the job

| Option | Why not |
|---|---|
| SNAP | Its cost is mostly for the atom. From a gas to a solid it rises only 2.3 times, in `md` and in LAMMPS. And `md` is 15 times as fast as a script, so the two forms could not share their physics. |
| MEAM | In `md` it rises only 2.6 times, and a script is several times slower. |
| UF3, quenched in a fixed box | The vapour turns into a foam, which costs 2 to 3 times as much. Shrinking the box gives 5 times, at any size. |
| A longer g(r) as the costly analysis | It rises with the density, and so together with the simulation. |
| `fix balance ... weight time` | The script's digits then depend on the clock, and 0.9.1 failed it in a run's second step. It has `weight neigh`. |

UF3 runs LAMMPS's own code in all three contenders, so the job measures how the cores are used, and the studies measure the kernels.

**Not explained:** with clouds of 0.7 of today's density, one run of `md` on 2 × 16 cores took 7 to 15 s for calm steps that had 1.5 s of work. LAMMPS took 2.7 s.

## The main job at 0.10.0

An earlier race gave 285, 371 and 423 steps an hour, against 254, 319 and 329 for 0.9.1, on a host that was busier in each of 0.9.1's turns. We took that for a gain of about a sixth.
On a quiet host it was 339, 383 and 378 against 318, 359 and 380, which shows none. The simulation has 0.55 of the cores in both. The waits for tasks (0.05) and for wide tasks (0.04) are gone, but those for ranks grew from 0.07 to 0.12.
The longest gap between results grew from 16 s to 21 s. Its cause was not traced.
