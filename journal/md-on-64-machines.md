# `md` on 8 to 64 separate machines

## The questions

On 32 machines, [`clusters` was no faster than under 0.7.0](md-many-domains.md#the-answer-no-faster), and its two fixes had run only on one machine.
That holds at most ten nodes of three cores, which share a clock, a memory bus and a kernel.

1. How long is a step of `clusters`, the melt and EAM on 8, 16, 32 and 64 machines, and are the bytes the same?
2. Which parts of a step grow with the machines: the timesteps' messages, the cuts, the way to the cells, or the pause for the analysis?

## The answers

At fd707733, on virtual machines that each gave three of four cores. Traffic went through tunnels on those cores, with a round trip of 2 ms or more, and the machines' speeds differed.
These are seconds a step, from one run each of 16 to 50 steps. The figures in brackets are 0.7.0's, from other such machines on another day.

| | 8 machines | 16 | 32 | 64 |
|---|---|---|---|---|
| `clusters`, 4 million atoms | 2.06 (2.33) | 1.27 (1.50) | 1.05 (1.07) | 0.81 (0.81) |
| The melt, 19 million atoms, 10 timesteps | | | **4.22** (2.39) | **2.64** (1.84) |
| EAM, 237,000 atoms, 100 timesteps | **2.17** (1.83) | 1.69 (1.70) | | 1.1 to 1.4, in bursts, on 16 of them (1.45) |
| `clusters`, 250,000 atoms | 0.20 (0.24) | | | **0.30**, on 16 of them (0.23) |

So the resident timestep scales no better than 0.7.0 here, and the melt is slower. The results were the same bytes for the large `clusters` on 8, 16 and 32 machines, and for EAM on 8 and 16.

Timers in the ranks gave these means, in seconds:

| | Step | Work | Waits in the turn | Pause between turns | Of the turn, the way to the cells |
|---|---|---|---|---|---|
| `clusters` on 8, between launches | 1.84 | 0.90 | 0.36 | 0.58 | 0.25 |
| `clusters` on 58, between launches | 0.58 | 0.14 | 0.16 | 0.28 | 0.08 |
| The melt on 59, between launches | 1.93 | 0.44 | 0.57 | 0.92 | 0.26 |
| EAM on 16 | 1.49 | 0.37 | 1.06 | 0.06 | 0.01 |

- **The gang started again every five to eight steps.** `clusters` on 64 machines had 64, 58, another 58 and then 61 of them, and the melt did likewise. That cost over a quarter of the time.
- **The pause hardly shrinks.** The analysis of `clusters` is 0.03 s of all cores on 64 machines. But the fullest cell has 3.6% of the atoms, which would be 0.2 s on one core.
- **EAM waits for the network and for stalled cores.** A round took 6.5 ms, of which under 2 were work.
- **Wrong guess:** that agreement among all domains limits a step. Comparing their times and announcing senders took the first workers about 0.06 s of the melt's step, waits for late nodes included.

## A slower processor stays in the gang

The leader dropped a node below 0.7 of the median speed, and took it back at 0.85. That speed includes the node's clock, which on shared processors wanders, and which the cuts make up for anyway.
Now a clock counts only below 0.45 of the median. A node whose cores are taken by others is still left, since no cut helps against a stall.
Only separate machines have such clocks. So: on 64 of them, does this end the launches, and how long is a step then?

It does. Both rules ran in turn on 64 fresh machines, which were faster and more alike than the first. A run under the old rule had one more step, by which the leader told them apart.

| | Old rule | New rule | Launches, old and new |
|---|---|---|---|
| `clusters`, 4 million atoms | 0.64, 0.64, 0.62 | 0.52, 0.57, 0.46 | 4, 2 |
| The melt, one pair | 1.58 | 1.26 | 3, 1 |

Tasks and work now have 0.27 to 0.31 of the cores in `clusters`, and 0.39 in the melt. The results were the same bytes as on fewer machines. 0.7.0 and the smaller sizes did not run on these machines.
The price: an elastic gang that shares its work out evenly now goes at the pace of a processor down to 0.45 of the usual.

**Wrong guess:** that finer cells would shorten the step of `clusters`. With 1,024 in place of 256 it took 0.61 s, since the analysis and the workers' overhead grew by half or more.

## Leads

- Each launch forgets the cuts and the skin, so the step after it is slow too.
- Its ranks wait for longer than they work. The cuts, the way to the cells and the pause each end with the slowest node.
- A run uses no more nodes than it has partitions. [Its steps decide](sizing-gangs.md) whether it takes fewer.
- EAM needs fewer exchanges, such as densities from a wider halo. That was not built.
- One traced run, on machines that had idled for 13 minutes, waited over 8 s for the analysis of step 0, and had simulated eight steps when its client was stopped after 35 s. Some ranks got under half of their cores' time. The cause is not known.
