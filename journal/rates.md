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
| **The same, but not for 8 steps after a node has seen a ratio of 1.25** | Chosen. |

A node at a quarter of the speed, which owned nothing, still held up each barrier with the simulation's tasks that it stole (0.85). With the analysis's alone the run reached 0.95.

## Each part switched off

These are means over ten small workloads of `benchmarks.balance`, one run each, shortly before the last changes. Differences under 0.003 say little.

| Without | Efficiency | Kept? |
|---|---|---|
| Nothing | 0.951 | |
| Scattering single partitions over a few nodes | 0.948 | Yes. With moves alone, an early version with only bricks lost up to 15 points on coarse, skewed loads. |
| Pushing | 0.952 | Yes, for long tasks on many cores ([earlier figures](shipping-and-moving.md)), which these lack. |
| Leaving very slow nodes empty | 0.954 | Yes. The loss was that of the slow thief above. |
| Smoothing of costs | 0.950 | At first |
| Waiting until a loss has added up | 0.954 | Yes, against brief dips on real machines |
| The 10% on a moved partition | 0.952 | Yes. Without it a run's only partition moved on noise. |
| Shipping cheap tasks first; weighing bytes fourfold | 0.951; 0.953 | Yes, on earlier figures from real processes |

The gate on congested links went, and so did the gate that preferred shipping above 17 nodes, and stealing ahead of a node's own analysis. The last two came back in other forms (below).
The second had its use: under spots that jump every few steps, 32 nodes now move a thousand partitions in vain, and lose 2 to 3 points. Allowing more for stale cuts won back only one.
Volunteering stays, since nothing else gives a healed node work within 30 s when steps take 15 s.

## A second pass

### Stealing ahead of a node's own analysis

A trace of `nodes-64-spot` showed idle cores between all rounds, although nodes meant to keep analysis back. Light nodes had spent it while the hot ones still simulated.
A thief whose analysis is not yet due now asks a far busier node for simulation tasks first. **Wrong guess:** that this only helps long tasks, which is why the first pass dropped it. These are simulated, one run each.

| Form | Hot plane, 0.5 s tasks | Spot with large inputs | Sharp spots | Zipf |
|---|---|---|---|---|
| Without | 0.855 | 0.822 | 0.935 | 0.957 |
| Only for long tasks | 0.862 | 0.822 | 0.935 | 0.957 |
| **For all tasks** | 0.868 | 0.851 | 0.945 | 0.964 |
| Also a third of a wave in advance | 0.793 | 0.853 | 0.949 | 0.965 |
| Also a whole wave in advance | 0.744 | 0.844 | 0.942 | 0.964 |

A slow thief must not ask so: it is refused, and then rests while analysis waits. That cost a crowded node's run 2 points. With real processes, `spot-heavy` gained 3 to 6 points on 807a752, and the other loads nothing.

### Inputs that stay at the thief

In `benchmarks.control` each task reads its partition's whole block, so none was worth shipping alone. Tasks that become ready together now share the price of a block, and both ends keep the last shipment's inputs.
That needs no message to forget them, and holds one shipment for each peer. The steps published in 150 s rose from 18 to 30, of 45 without the fault. With bytes at their price there are 19.

Three more changes were needed. A block goes only where the gap in load exceeds the time to send it, or equal nodes pass 750 MB round in a ring. A node that is emptied for being slow no longer volunteers, which had cost a step 9 s.
And its partitions go to the nodes around it, as after a loss, which moves one partition in place of seven.

### Each part switched off again

These are mean changes over 16 small workloads, one run each, in thousandths. Under 3 says little. The last four rows are with bricks only, as on many nodes, over 10 workloads.

| Without | Change | Kept? |
|---|---|---|
| Scattering single partitions | −28 | Yes |
| A new offer when a node's load has risen | −25 | Yes |
| Asking early | −8 | Yes |
| Trading with equals after uneven steps | −4 | Yes |
| Cheap tasks first; weighing bytes fourfold | −1; +1 | Yes. One load with large inputs loses 17 to 22. |
| Smoothing a node's load | −1 | Yes, or an even run ships |
| Waiting until a loss has added up | 0 | Yes, against brief dips on real machines |
| A finished node counting as empty; overdue analysis counting as load | +1; 0 | No |
| Smoothing partitions' costs | +1 | No |
| Capping a dear partition at one node's share | +2 | Yes. We removed it, and a skewed load on 32 nodes fell from 0.973 to 0.905. |
| The leeway of an old cut | +3 | Yes. On 512 nodes, a small spot would move 3,502 of 4,096 partitions. |
| The median of three changes as staleness, in favour of 1.5 times the mean of eight | +19 | Replaced |
| Paying for a move in ten steps, in favour of waiting until the loss equals its price | +18 | Kept. One jumping load gained 285, but four others lost 13 to 58. |

Lending all of the analysis's cores while it is young (−1), and moving after the first step (+1), gained nothing either.

### Moves on many nodes

With real processes on 8 vCPUs, `nodes-64-spot` gave 0.80 to 0.82 against 0.82 to 0.86 for 807a752, which moved nothing. Each cut was stale when it took effect, so the peak stayed, and the moves opened new links.
Above 17 nodes, a moving spot is now left to shipping while a step takes under 1.3 times an even one. Over 5 steps on 16 vCPUs, one run each then gave 0.811 with no move, 0.804 with moves, and 0.811 for 807a752.
The full 16 steps were not run again. The random workloads gave a mean of 0.936 with this rule and without the cap, against 0.938 before.

**Wrong guess:** that a moving spot shows in the nodes' loads. It can move within bricks, so the test looks at partitions. **Wrong guess:** that shipping need only hide half of the excess. A run then stayed in a bad cut, and fell from 0.63 to 0.48.

### What is left

Under jumping spots with large inputs on more than 17 nodes, bricks shift along the whole ring. One such load gives 0.63, and 0.75 with no moves at all.
In a profile of `spot-heavy`, the vaults took 13% of the CPU time and the agents 11%, with their start. No function stood out but AES. Shipments still pass through the agent's loop, and could use the halo links' threads.
