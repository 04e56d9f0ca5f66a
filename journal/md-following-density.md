# MD follows the density

## The problem

The vapour filled 0.38 of 24 cores, and the demo 0.34 of 32. Traces showed four losses. The shares are
from the vapour on 2 x 4 cores, at 0fa6586.

| Loss | Evidence | Remedy |
|---|---|---|
| The cost of a task | 0.14 of the cores went to a worker's reading and writing of blocks, and 0.12 to the agents | [The runtime's](dispatch.md); fewer analysis tasks |
| The busiest cell | It had over three times the mean work, and every timestep waited for it | Domains, below |
| The busiest node | Two nodes stood at 2.1 : 3.4 until the first move landed, in step 5 | The same |
| The hop between nodes | A timestep of the demo took 11 ms with tasks of 2 to 4 ms | Partly the runtime's; see the end |

Slabs never started on the vapour: its busiest timestep was 5 to 7 ms, and a third of a slab round is serial.

## Options

| Option | Verdict |
|---|---|
| Uneven cells, fixed by the input | Not built. A uniform vapour that condenses later gains nothing. |
| Pieces that follow the density | Not built. It saves one of the two deals, but the analysis, its carried origins and the stored format all rest on regular cells. |
| Domains that last one step; pieces keep their cells | Built. Atoms are dealt out and back, for about 70 ms a step on the old runtime. |

The cuts are staggered (x, then y in each slice, then z) and keep the grid's shape and numbers. So consecutive
partitions, which share a node, still form a slice, and a domain of a flat grid has about seven neighbours.
A k-d tree would have slightly fewer ghosts and about twice the neighbours; it was not built.

The plan comes from 512 weighted atoms a partition, taken a step earlier, so that no timestep waits for a
sum. On the vapour the slowest domain's task is 1.12 times the mean. A uniform system keeps its cells, and
its digits are those of 0fa6586.

Balance alone gained little, because with 64 partitions the agents were the limit. Seconds for 12 steps on
4 x 6 cores, traced, both on the old runtime, as the median of three alternating runs (and the worst):

| Grid | Cells (0fa6586) | Domains (1858f88) |
|---|---|---|
| 8 x 8 x 1, the default | 10.4 (11.1) | 10.0 (10.2) |
| 4 x 8 x 1 | 10.8 (11.2) | 8.7 (9.3) |
| 4 x 6 x 1 | 12.1 (12.5) | 8.7 (8.9) |
| 4 x 4 x 3 | 13.2 (14.4) | 10.0 (10.8) |

On 2 x 4 cores, where each core has eight partitions and balance hardly matters, the first version was slower:
10.8 s against 8.4 to 9.1 for 8 steps (one run, on a busy machine). Domains in a cloud have more ghosts. Ghosts now
skip the columns that they cannot face, which took a quarter off the search for runs.

## Planning for 65,536 partitions

That plan gathered 512 atoms of every partition on one core, and every piece saved all of it, so it stopped at 1,024 partitions. It was also off below
8 timesteps a step, which is where a costly potential runs.

| Option | Verdict |
|---|---|
| Plan blocks of 512 partitions separately | Not built. A cluster inside one block would get only that block's domains. |
| Route the samples to each slice and rod | Not built: about eight rounds, and a dense column's leader gets most of the atoms. |
| One sparse histogram for each axis, up the usual tree | Not built. The root would merge several entries for each partition. |
| The same, with teams of 1,024 whose leaders trade parts | Built. Only the finished cuts, 1 MB, reach everyone. |

A piece keeps only the boxes around its own partition, 40 rows on average. A plan lasts at least 30 timesteps, so most short steps only pass it on.
For six clouds of 8.9 million atoms in 65,536 partitions, the longest planning task took 5 ms. The busiest cell had 47 times the mean work, and the
busiest domain 1.9 times by the plan's own estimate; the least width of a domain limits that, and chunks take the rest.

Domains make a step of one timestep nearly a barrier, so I expected cells with shipped chunks to win for SNAP. On 2 x 16 cores they are level. Seconds for 14 steps of four
clusters with 200,000 atoms, in three alternating runs on a host whose speed drifted:

| Grid | Domains | Cells |
|---|---|---|
| 4 x 4 x 4 | 18.3, 17.3, 16.0 | 19.9, 16.8, 15.2 |
| 6 x 5 x 1 | 17.7, 15.6, 14.3 | 17.3, 15.9, 14.1 |

Domains stay on, because shipping reaches only 16 nodes.

## Memory

I blamed saved blocks for keeping the slabs around them from reuse. Giving them extents of their own changed
nothing (2.69 and 2.71 GB for four million atoms). The cause was of that kind, though: any small block that lives long
keeps a slab of dead atoms. My own chart of a domain did so for a whole step, until it became a plain argument.
Displacement also kept two copies of the origins. The peak of 27 million atoms on 2 x 4 cores fell from 18.7 to
11.6 GB (one run each); the runtime changed in between too, and I did not tell the shares apart. Exact extents for every
large task would save two more snapshots at four million atoms, for 0.03 of efficiency, and were not kept.

## What is left

With the new runtime too (08506cb), the vapour takes 7.7 s (9.0) against 11.2 (12.7), and fills 0.49 of the cores. Thirty
steps of the demo take 10.7 s (13.0) against 14.2 (17.3), and fill 0.38. In the demo's 8 x 6 grid every partition borders
another node. A 16 x 4 grid has inner partitions to run during the hop, and took 10.1 s (13.4) at 0.43. That is within the
noise, and a stopped demo could not resume on another grid, so the demo keeps its own.

Two partitions on different nodes need each other's border on every timestep. So a timestep takes at least one
task and one hop, however the rest is ordered, and the demo has only 3 to 4 ms of work for each core in that time.

Two timesteps for each exchange would halve the hops, and was ruled out by count. An atom may move 0.49 cutoffs, so the
halo must be about three cutoffs deep and carry velocities. The ghosts that are then advanced twice add at least 15% to the demo's
work and 25% to the vapour's, and would count as useful although they are not.
