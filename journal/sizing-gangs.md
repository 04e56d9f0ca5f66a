# On how many nodes a gang runs

## The problem

A gang took every idle node for which it had a partition. On machines with a round trip of 2 to 3 ms, 16,384 atoms under EAM took 1.5 s a step on one node, about 7 s on two, and over 14 s on the eight that they got.
Among 40 users, equal jobs took from 90 to 280 s, and gangs kept moving.

The simulation showed why, once its exchanges cost time. Each gang began on many nodes, was cut back as others came, shared nodes with them, and grew again by one node whenever one fell idle. Every change started its ranks again, and every growth made it slower.

## What a trial costs

A move takes effect three steps after the commit that decides it, and the leader needs two steps to trust a time. So a wrong size lasts five steps at least. In a run of 14, one wrong start on two nodes costs 2.3 times the best run.
To begin on one node and double is no better for a job that needs 64. **No search is cheap enough for a short run,** so the first size must come from what is known before the run.

| Option | Outcome |
|---|---|
| Fixed costs for a link in `md`, as before | They cannot suit both 20 µs and 3 ms. |
| A move by a recovery, which is three steps sooner | Not built. A run without faults would count recoveries, and lose the step under way. |
| The nodes report the program's estimates once they have loaded it | Not built. It needs no stored field, but every run would first load on, and crowd, nodes that it then leaves. |
| **Estimates in the run's spec, and a measured round trip** | Chosen. The record's format became 14. |

## The first size

A program states a step's core-seconds and its exchanges. A step then takes the work over the cores, plus one round trip for each exchange and each doubling of the nodes, or else the time to save its snapshot.

| Round trips for an exchange and a doubling | |
|---|---|
| Through a relay on one machine, on 2 and 3 nodes | 0.65 to 0.75 |
| EAM on 2 and 8 machines | 1.0 to 1.3 |
| SNAP on 2 to 32 machines, whose slowest message decides | 1.6 to 2.2 |

The work's estimate was 1.0 times the truth under EAM, 1.15 under Lennard-Jones, 2 under SNAP and 3.3 for the main job's clouds. So the exchanges weigh 0.7 to 2.5 times as much against the work as the estimates say.
The run begins on the size that loses least in both cases, or on all that it is offered if that is within 5%.

- **Wrong guess:** 1.5 round trips, fitted to the machines. Behind a clean delay of 9 ms, a SNAP run then stayed on one node, and took 1.28 times as long as on three.
- **Wrong guess:** to keep the offer unless it seems 15% slower than the best. Ten equal SNAP jobs then had four to eight machines, and took 30 to 49 s, the longest on the most.
- **Wrong guess:** that the links to the leader can stand for those between nodes. An independent test moved the controller 5 ms away, and a gang stayed on one node of three. If the leader is over 0.25 ms away, a few nodes now time each other once a minute.
- **Wrong guess:** that a script's unknown pair style is a cheap one. The same test ran ReaxFF, which began on one node of four. Any style that is not known to be cheap now counts as very costly, which errs towards the old behaviour.

## From then on

The leader takes each saved step's time, its work, and the time in which its ranks waited while no analysis had their cores. It remembers those for each size that the gang has had, and follows the drift of the work.
Another size is predicted from the nearest measured one.

| Rule | Why |
|---|---|
| The slowest of the last five samples is left out. Two that are both far off void the older ones. | One stall must move nothing. With a plain mean, a change of the network first sent a gang to a size in between. |
| It moves once staying has cost as much as a move, if the remaining steps pay for two. | A large gain acts at once, and a small one needs long evidence. So sizes that are alike do not take turns. |
| Other work just after a move is put down to the size, and not to drift. | Halos are work too: the same EAM steps took 0.6 core-seconds on one node, and 1.7 on seven. Without this rule a gang went back and forth. |
| Steps of a hand-over count only if they are far worse than expected. | They made good trials look bad. |
| A size that does not seem better is tried if that costs under 1% of the rest of the run, after a rest of 10 times its cost, and later of 200. | A rank that spins without `sched_yield` looks busy. Only a trial shows that. |
| A size that was once better is tried sooner, and one success restores the old figures. | After a bad spell of the network, a gang crept back by one node for each move. |

The queue asks the gang again whenever it can offer less than that size, since two nodes can be worse than both one and twenty. Where a further node would harm, a node that heals takes the place of its spare.
A gang that loses under a fifth by it gives up a node in place of sharing one. A crew keeps the nodes that have its partitions, and prefers new ones that were not slow lately and that no other run is still leaving.

## Partitions on the same nodes

An uneven gang began with equally many cells on each node, and started again three steps later, when its pieces had been weighed. On 64 machines that cost 2 to 3 s, and all that `md` had tuned.
`md` now passes its input's census along with the grid. For the main job on 64 nodes, by count:

| The fullest node's atoms, over the mean | At the start | After step 3 | Partitions moved |
|---|---|---|---|
| Equally many cells | 3.72 | 1.98 | 140 |
| By the census | 2.21 | 2.21 | 0 |
| That, and then single cells from the fullest nodes to the emptiest | 1.83 | 1.83 | 0 |

The last row was left out: it raised the most partners of a node from 25 to 35, and we could not time it on separate machines.
A later move on the same nodes must repay its launch from saving and analysis, which are all that follows the partitions.

## Measurements

These are seconds from the submission to the end of 14 steps, one figure for each run, with the same results in all. Seven nodes of two cores on a busy machine talked through a relay.
The jobs have 16,000 to 55,000 atoms. Other gains of the same release are in all columns but the first, and the first size still came from the rule of 15%.

| | Before | By default now, and its nodes | The best of 1, 3 and 7 nodes |
|---|---|---|---|
| EAM, 2.5 ms | 14.2, 13.6, 14.0 | 8.0, 8.1, 7.7 on 1 | 7.9, 7.9, 8.2 on 1. Seven took 12.8 to 13.6. |
| SNAP, 2.5 ms | 9.8, 10.5 | 9.2, 8.1 on 7 | 8.3, 8.6 on 7. One took 14.2 and 15.5. |
| Lennard-Jones, 2.5 ms | 8.9, 8.9, 9.3 | 9.2, 9.3, 7.9 on 1 | 7.6, 8.3, 7.8 on 3 or 7 |
| EAM, no delay | 8.1 | 6.7 on 7 | 6.1 on 3 |

So the default took 0.94 to 1.21 times the best, and the worst case is one that had better kept its nodes.

Then 40 users ran four kinds of job on 64 machines, once, under the same rule. There was no recovery, and only four runs moved, each by a few partitions. The earlier trial had other machines, two faults, and the clients' packing in its times.

| Seconds of ten equal runs | Nodes | Now | Slowest over fastest | The earlier trial |
|---|---|---|---|---|
| EAM | 1 | 14 to 20, and one of 48 | 3.4, or 1.4 without that one | 90 to 278 |
| A script of 12 ranks | 1 | 21 to 33 | 1.6 | 138 to 270, and five did not end |
| SNAP | 4 to 8 | 30 to 49 | 1.6 | 82 to 145 |
| Lennard-Jones | 4 | 17 to 34 | 2.0 | 41 to 108 |

The goal of 1.5 is missed. In the simulation, 12 such jobs on 19 nodes took 73 to 164 s before, and take 24 to 81 s now. There the slowest of a kind, at up to 1.75 times the fastest, is a late one that shares a node until another gang has left it.

With the present rule, those jobs ran once on each size, several at a time, on other machines. The same size varied by up to 2.7 times, so this shows only that the defaults avoid the bad sizes.

| Seconds | By default, and its nodes | On so many nodes |
|---|---|---|
| EAM | 14.9 and 19.4, on 1 | 1: 18.6, 2: 109 |
| A script of 12 ranks | 21.1 and 27.8, on 1 | 2: 99.5 |
| Lennard-Jones | 13.8 and 15.4, on 4 | 2: 15.9, 4: 37.2, 8: 17.9, 16: 19.3, 32: 26.4 |
| SNAP | 28.0 on 3, and 42.4 on 2.4 in the mean | 1: 35.8, 2: 32.0, 4: 24.3, 8: 47.7 |

## What stands in the way

- **A wrong first size lasts five steps.** That holds for a user's gang without estimates, and for a network whose bandwidth is the limit, since only the round trip is measured beforehand. A script's estimate also ignores its cutoffs, fixes and long-range solver.
- **Fewer nodes are predicted to have the same work,** though they have fewer halos. So a short run that begins on too many leaves them only if its waits are long.
- **Machines differ.** Equal gangs on as many machines waited for 190 to 560 core-seconds. Equal scripts on one node each took 84 to 136 core-seconds. One run waited for 0.7 of its time on a single node, which reported no loss of speed. Nothing tries another node for that.
- **A gang and its analysis have the same nodes.** Where exchanges and frames are both dear, a small gang with further nodes for shipped tasks would beat every size.
- Programs of tasks are not sized in this way, and a local run keeps the nodes that it was started with.
