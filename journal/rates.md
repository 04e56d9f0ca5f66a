# Rates: one model for moving and stealing

## The problem

A node's speed was its tasks' CPU time over their wall time. A slow CPU scored 1.0, and its partitions looked hot. A node without work kept its
last score for good, so one that other processes had crowded for 12 s never got a partition again. Three gates then decided whether the leader could act at all.

## Measuring a node

| Option | Outcome |
|---|---|
| Compare what one task costs on two nodes | It is exact for the real work, but says nothing while nothing moves, and a spot that cools makes its old node look slow. Not built. |
| **Time a fixed piece of work** | Chosen: 0.2 ms of BLAKE2 with each report, and the median of nine. An idle node works for 30 ms, which also shows other processes. |

A probe is a poor signal. On one virtual machine a fixed loop took 190 to 640 µs, mostly by whether the core's other thread was busy. Three things make that harmless.
A partition's cost is its CPU time times the clock of the node that ran it, and the node's rate has the same factor, so the error cancels until the partition moves.
Clocks within 20% of the median count as equal. And a moved partition is expected to cost 10% more. The simulated probe has a scatter of 15%, and a bias of up to 5%.

## Cutting, and when it pays

One bisection gives each node a brick near its present one, with room for a whole number of partitions in proportion to its rate. An old cut stays if both sides have room.
That replaced three ways of cutting anew. A partition that costs more than a node's share counts as one share, or else it leaves the nodes beside it nearly empty.

The loss is the fullest node's time above the mean, weighed by the square of the share of the step for which it works. A move recovers the part of that by which it lowers
the nodes' excess loads, as a root sum of squares. **Wrong guess:** the peak alone. Where one partition sets it, nothing ever moved.
**Wrong guess:** that an imbalance which shipping hides is no loss. Such runs kept shipping, and stayed 1 to 5 points lower.

## Stealing

A thief gets a task if it has less to do in a step than the owner, and would end the task sooner. A slow node's pushes use the same rule, and look at a bounded number of tasks.
Comparing loads keeps an even run nearly silent, but each stricter form of it cost uneven runs dearly:

| Form | Outcome |
|---|---|
| A margin that grows with the cost of shipping | Up to 6 points lower with large inputs. Dropped. |
| A margin of 5% | 1 to 3 points lower: guests delay a thief's own tasks, and the last steps' backlog stays where it is. |
| **The same, but not for a node that has finished, nor for 8 steps after it has seen a ratio of 1.25** | Chosen. |

A node at a quarter of the speed, which owned nothing, still held up each barrier with the simulation's tasks that it stole (0.85). With the analysis's alone the run reached 0.95.

## Each part switched off

These are means over ten small workloads of `benchmarks.balance`, one run each, shortly before the last changes. Differences under 0.003 say little.

| Without | Efficiency | Kept? |
|---|---|---|
| Nothing | 0.951 | |
| Scattering single partitions over a few nodes | 0.948 | Yes. With moves alone, an early version with only bricks lost up to 15 points on coarse, skewed loads. |
| Pushing | 0.952 | Yes, for long tasks on many cores ([earlier figures](shipping-and-moving.md)), which these lack. |
| Leaving very slow nodes empty | 0.954 | Yes. The loss was that of the slow thief above. |
| Smoothing of costs | 0.950 | Yes |
| Waiting until a loss has added up | 0.954 | Yes, against brief dips on real machines |
| The 10% on a moved partition | 0.952 | Yes. Without it a run's only partition moved on noise. |
| Shipping cheap tasks first; weighing bytes fourfold | 0.951; 0.953 | Yes, on earlier figures from real processes |

The gate on congested links, the gate that preferred shipping above 17 nodes, and stealing ahead of a node's own analysis are gone.
The second had its use: under spots that jump every few steps, 32 nodes now move a thousand partitions in vain, and lose 2 to 3 points. Allowing more for stale cuts won back only one.
Volunteering stays, since nothing else gives a healed node work within 30 s when steps take 15 s.

## Workloads drawn at random

In the simulation, `python -m benchmarks.balance 1001 56` plays eight workloads of each kind once, on 2 to 32 nodes. None of them was used for tuning.
The figures in brackets are those of the old rules for moving and shipping. For one kind, the worst tenth is its worst run.

| Kind | Mean efficiency | Worst tenth | Partitions moved | Tasks shipped |
|---|---|---|---|---|
| An even load on equal machines | 0.985 (0.986) | 0.974 (0.977) | 0 (0) | 11 (119) |
| Unequal machines | 0.956 (0.956) | 0.906 (0.879) | 20 (3) | 1,259 (2,419) |
| One slow or crowded node | 0.905 (0.870) | 0.678 (0.751) | 32 (14) | 2,572 (4,484) |
| Skewed costs | 0.964 (0.964) | 0.922 (0.909) | 18 (8) | 2,605 (3,980) |
| Moving spots | 0.960 (0.969) | 0.923 (0.939) | 29 (18) | 2,295 (2,931) |
| Jumping spots | 0.924 (0.933) | 0.831 (0.857) | 70 (66) | 4,318 (4,377) |
| Moving spots on unequal machines | 0.957 (0.955) | 0.913 (0.895) | 400 (10) | 12,482 (20,010) |
| All | 0.950 (0.948) | 0.828 (0.828) | 81 (17) | 3,649 (5,474) |

## What did not help

In `benchmarks.control` each task reads its partition's whole block of 750 MB. With one of 16 nodes at a tenth of its speed, a run publishes 18 steps in 150 s, against 16 before and 50 without the fault.
Judging such tasks worth shipping by their wall time gave 20 on a free network, and 17 once bytes had their price, so we dropped it. Even after the move, one node has two of the 16 partitions, which halves the rate.
Keeping shipped inputs at the thief is not built. MD's inputs change with every timestep, so it would gain nothing there.

## With real processes

In three alternating runs of 20 steps on 32 vCPUs, `spot-heavy` rose from 0.585 (0.579 to 0.618) to 0.650 (0.630 to 0.661), far from its goal of 0.88.
A uniform Lennard-Jones melt on 2 × 16 cores moved and shipped nothing, before or after, and took 3.3 to 3.8 s and 3.4 to 3.7 s.
