# Gangs whose ranks follow the cores

## The problem

A gang had one rank for each partition, for good. So `md` as a gang could not go on from a stopped run of 0.7.0, whose partitions are cells. It could never use more cores than it began with,
and after a loss its surplus ranks crowded the cores that were left.

## Options

**Let the number of pieces change between steps.** The homes of kept pieces, the recovery search, repair, checkpoints and `verify` all take one count from the run's record. The analysis's carried state would need sharing out too. Not built.

**Start more ranks than there can be cores, and let the surplus sleep.** A laptop would fork thousands of processes. Not built.

**Keep the partitions, and free the ranks.** Chosen. A partition is a stored piece and a cell of the analysis. Each node that has some starts a rank for each core that the run has there, and its ranks save its pieces between them.
Nothing that stores, recovers or publishes knows the rank count. The price is that a run cannot use more nodes than it has partitions, which was so with tasks too.

## Who decides

The leader places only partitions. The nodes tell each other changes of their cores in the fence before a turn, so all derive the same counts, with no commit. Other ranks cost a launch,
so the old ones stay until they have lost the time of three. In the simulation, a gang on 20 nodes went from 40 ranks to 38 and back, and beside another run from 8 to 4 and back.

The bound is in the run's spec, and not in its identity, which a resume compares. A run that resumes without its file has no client that could notice a gang, so its nodes tell the leader when they have loaded it.

## What went wrong

- **A node that returned got one rank.** Its first fence came before its first grant. It now expects an even share until then.
- **Placing partitions on only as many nodes as the ranks need broke P5,** in 9 of 60 seeds: a spare that heals never simulates. Fixed gangs had taught us that already. Now all of a run's nodes get some.
- **Equally many cells for each node** would put most atoms of a clustered system on one. Pieces are weighed by their bytes, and move when that lowers the peak by a fifth.
- The balancer may leave a node without a partition, which here idles all its cores. Such a node takes one from the fullest.

## Next steps

- Moving a partition between the same nodes starts all ranks again, since a rank's partitions are fixed for its life.
- A node without a partition could have ranks too, if the layout named it.

## How many ranks

An elastic gang has one rank for each core that the run has on the nodes with its partitions, and at least one on each. If a step takes under 50 ms for each of a node's other cores, it leaves one of four or more to the analysis and to saving.
New nodes, and those that were slow, wait until they would add a twentieth. A malleable gang holds the simulation's mean share of each node's cores, and any for which its analysis has no task.
