# One task and one hop for each timestep

## The problem

The lab has 1,200 atoms a core, and there 807a752 lost to LAMMPS with every potential: 0.87 of the ideal peer with SNAP, 0.55 with MEAM, 0.42 with Tersoff and 0.36 with EAM.
A many-body timestep was a chain of halo, cut, chunks, join, reverse halo and apply. The default grid gave 37,000 EAM atoms 9 partitions for 32 cores, and 19 million atoms
under a costly potential 60,000, which the leader could not handle.

The roofline for Tersoff on 32 cores is 1.5 to 2.5 ms of forces a timestep, one hop of about 0.15 ms, and about 60 KB of ghosts in and out of each core.
For EAM it is 0.35 ms of our kernels and two hops.

## Options for the timestep

| Design | Hops | Why, or why not |
|---|---|---|
| Ghosts two cutoffs deep, with their energies computed again | 1 | 3.5 times the work for SNAP, and about 1.3 for Tersoff. Not built. |
| Positions out, forces back, as LAMMPS and 807a752 do | 2 | In a grid of 32 or 64, two hops reach every domain, so each timestep is a barrier, twice. |
| **Every domain moves its own copies of its ghosts, and only parts of forces travel** | 1 | Moving an atom costs 5 ns and evaluating it 1,200, so repeat the first. All holders add the same parts in the same order, and so stay equal to the bit. |

The price is that all holders of an atom talk to each other, and an atom near an edge has four. By count, a domain of 19 x 19 x 38 Å of copper would send 12,500 rows in each round,
where plain ghosts are 2,300. That nearly ended the design. For pair potentials the eighth-shell method brings it to 3,600, and also computes no pair twice, as 807a752 did at borders.
For Tersoff it is 3,900 rows against twice 1,100.

A domain that moves its ghosts must hold them before they matter, which [anchors](md-neighbour-lists.md#lists-after-all) provide together with the neighbour lists.

## Matching rows

| Version | Adding up and packing, ns an atom and timestep: EAM | Tersoff |
|---|---|---|
| Each row has an id, looked up in a hash table (01cb88c) | 142 | 85 |
| Atoms in the order of their ids, so both ends know the rows; ids only after a renewal | 158 | 146 |
| The same, with the loops over rows inside helpers that count no references (5d7bea2) | 30 | 42 |

The second row was a surprise. An `assert` in the loop kept Numba from pruning its reference counts, so each row paid several atomic operations.

## Domains apart from partitions

A partition costs some milliseconds a step, for its analysis, its piece and its two unfoldings, and a place in the leader's plan. A domain costs tens of microseconds a timestep.
So the two are now chosen apart, and a partition simulates a brick of domains. That one mechanism replaced slabs and chunks. The lab's SNAP job has 4,096 partitions and 65,536 domains.
With one timestep a step, domains do not talk to each other at all: cells deal the atoms out, and add the forces up.

How many? On 2 x 16 cores, before the runtime's own overhead was cut, against the ideal peer (one run each):

| Domains | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| EAM | 0.59 | 0.38 | 0.21 | | |
| Tersoff | | 0.75 | 0.51 | 0.34 | |
| MEAM | | 0.81 | 0.74 | | |
| SNAP | | | | 0.91 | 0.97 |

I had expected two or more domains a core to hide the hop. They lost everywhere below 10 ms a task, because each message then cost the runtime 20 to 30 µs under one lock.
Once that was cheaper (97618f4), Tersoff reached 0.71 with 32 domains and 0.80 with 64, and MEAM 0.84 and 0.79.
Small systems therefore get one domain for each core of the lab's node, or two if no work is repeated at borders and a task still takes a millisecond. Their shape is chosen to have few partners: 8 x 4 x 1 columns have 8 where 4 x 4 x 2 bricks have 17,
and by count send the same bytes. MEAM keeps bricks, since it repeats work at borders.

## Who decides the digits

| Way to free the decomposition | Verdict |
|---|---|
| Round every term to a fixed grid, so that sums are exact | Built for the bundled pair potentials. It costs one operation for each component. The grid is sized for the largest force that does not stop the run, and the domains of an even system then follow the cores. Plans stay independent of the cluster, since they are part of a snapshot. |
| Preload LAMMPS's force array with a large constant, which rounds each term as it is added | Ties round to even, so the result depends on the order after all. Directed rounding would fix that and bias everything else. Not built. |
| Give each atom private copies of its neighbours, and round what LAMMPS leaves on them | It would work for Tersoff, SW and SNAP, and never for MEAM. Not built. |
| Fixed domains, fine enough for the lab's grain | Kept for all many-body potentials. They fill any cluster down to 1,200 atoms a core, and cost a large Tersoff run on few cores about a tenth. |

## Weights

The balancer estimated an atom's pairs from the crowd in its cube of one cutoff. In a crystal such cubes hold two planes or three, so its plans made even systems worse:
with 32 domains of nickel the busiest took 1.27 times the mean, and the lightest 0.65. It now counts true neighbours, corrected for the part of the sphere beyond the cell.
Under a hybrid style each type has the cost of its own parts: a crystal of which three tenths are MEAM had a busiest domain of 3.4 times the mean.

## What still misses

This is about LAMMPS's own code. [Vectorised kernels](md-vectorised-styles.md) have since replaced it for the commonest styles.

MEAM's embedding is computed without an exchange, by evaluating border pairs on both sides and taking one side's pair terms away again. With 1,160 atoms a domain that is 1.23 times
LAMMPS's time in its own code (6.96 against 5.64 µs an atom on one core). An exchange in the middle of `compute` needs the screening tables to outlive a task, and LAMMPS keeps those private.
Its `scale` factor does not help, since it scales the embedding's share of a pair too.
