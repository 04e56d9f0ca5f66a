# The resident timestep on many nodes, and in any box

## The problem

[The resident timestep](md-resident.md) had seen five nodes and wide periodic boxes. Each domain had a link to every other, and sent it a vote in every round: on 512 nodes, 511 messages where about 20 carry forces.
One worker of each node carried all mail. Its bins were one even grid with at most four for each atom, so a droplet in a huge box lay in a few of them.

## The design

- **Links only between neighbours,** made when first needed. Between two renewals no atom moves further than half the reach, so both sides know from the boxes alone who may send mail. After a new cut, or with atoms from anywhere, the senders are announced first.
- **Votes and sums go along a tree** of nested groups: one hop up to 10 domains, two up to 100, and three up to 1,000, with at most 27 links. A vote is known before the forces and needed after them, so a crew's first worker relays it between its chunks. With several rounds, only the last waits for it.
- **Cuts are shares of the box,** so they stretch with it. They come from a sample in which each point stands for the same measured cost, with an atom of a vapour as a fifth of a condensed one.
- **Bins follow the atoms.** Each axis has fine slabs, and a bin begins at each slab that has one of 2,048 surveyed atoms. All domains use that one grid, so they still sort shared atoms alike, and messages need no ids.
- **An open axis** has no offset and no images, and its outermost domains have no end. **A narrow box** has as many laps of images as the reach needs.

- **Cells follow an uneven input.** Pieces are still fixed cells, so that snapshots are the same bytes anywhere. Half of their dividers now follow the input's atoms, so no cell is over twice its even width if those move. The fullest of 256 cells of `clusters` has 3.6% of the atoms, where an even one inside a ball has 7.8%.

The bytes were those of one domain on 35, 67 and 110 domains, and in 60 random cases: narrow, open and huge boxes, LJ and Stillinger-Weber, `deform`, and cores that come and go.
For 1,000 domains, a cut takes 0.09 s on one core, a layout 0.4 ms, and a domain has 22 partners on average.

## Cuts must not turn

The first version chose each cut's axis anew. On nodes of unequal speed it never settled: a slow node's cost is put down to its atoms, and after a turn another node has those.
In a model of two balls on 64 nodes, the slowest node's time ÷ the ideal after each cut:

| | Nodes of speeds 1 to 2 | A region five times as costly |
|---|---|---|
| Axes chosen anew (ad9508a4) | 1.51, 1.75, 1.26, 1.88, 1.27, 1.44 | 2.79, 1.25, 1.35, 1.10, 1.09, 1.28 |
| **An axis stays until another is twice as long** | 1.51, 1.50, 1.08, 1.06, 1.03, 1.04 | 2.79, 1.30, 1.07, 1.04, 1.04, 1.03 |
| That, with all of the cost put down to the node | 1.51, 1.04, 1.04, 1.04, 1.04, 1.04 | 2.79, 2.81, 2.17, 1.97, 1.69, 1.17 |

## The question for separate machines

On one machine, all nodes share a memory bus and a kernel, and 32 cores make at most ten nodes of three. It cannot say whether 32 machines are faster than 8, with a round trip of 2 ms and processors that differ.
So: are `clusters` with 4 million atoms and EAM with 237,000 faster than under 0.7.0 on 8 to 32 machines, with the same bytes? And does a LAMMPS gang run on separate machines at all?

## The answer: no faster

At 99890371, on 32 virtual machines with AVX2 that each gave three of four cores. Traffic went through tunnels, with a round trip of 2 ms or more. These are seconds a step, from one run each.

| | 0.7.0 | Resident |
|---|---|---|
| `clusters`, 32 machines | 1.51 | 1.56 |
| EAM, 8 machines | 1.73 | 1.56 |
| EAM, 16 machines, which is all that it takes | Not run | About 1.4, while another run compiled beside it |

EAM's results were the same bytes on 8 and on 16. `clusters` ran at one size only, because half of the time went to a mistake: the first runs failed, most likely since a timing probe wrote a file that a confined rank may not.
Each user's first run on a confined cluster also compiled for a minute on every node.
A LAMMPS gang with PPPM on 16 machines started, and had not ended its first 100 timesteps after 48 s. [The latency explains that](gangs-on-machines.md).

**EAM waits for the network.** A round took 4.6 to 6 ms, of which 1.6 were work. A domain of 15,000 atoms has hardly any interior to hide that behind. Only fewer hops would help, such as densities from a wider halo.

**`clusters` simulated for 0.6 s of its 1.56,** and two faults showed. Both are mended in 236fb340, which has not run on separate machines.

- *The rest was the pause for 7 core-seconds of analysis.* Pieces were placed by their bytes, with an empty one as a tenth of the mean. But 147 of the 256 are empty, each still has 26 tasks, and that rule gives one node 42 of them.
  An empty piece now counts as 1 MiB. In a model, the fullest node then has 19 cells, and the pause falls from 0.47 s to 0.19, where 0.15 would be even.
- *Noise caused a cut in every other step,* at a seventh of the turn. The slowest of 32 nodes is always over the mean, so no threshold suits every size. Now each step shows what a cut by the earlier steps' costs would have saved, which noise makes negative.
  The box is cut when the sum is twice the last cut's cost. In a model with 15% of noise, that takes 8 cuts in 400 steps in place of 303, and 1.41 of the ideal time in place of 1.63. Under pure drift it takes 1.24 in place of 1.23.

## After those two, on one machine

Seconds a step at 84d76d50, on 32 cores. Three rounds ran in turn, but the host took much of the CPUs' time in the first two, which ran out of time. So the last column is one pair.

| 0.7.0, then resident | Disturbed | Disturbed | Quiet |
|---|---|---|---|
| `clusters`, 4 million atoms, 16 × 2 | Unfinished, 3.26 | 3.83, 3.35 | 2.00, 1.78 |
| EAM, 237,000 atoms, 10 × 3 | 2.80, 4.64 | 1.92, 2.61 | 1.00, 0.56 |
| That with a recoil of 4 keV and `adaptive_dt` | | | 1.26, 0.79 |
| That under Nosé-Hoover and no recoil, 16 × 2 | | | 1.12, 0.67 |
| `drift`, 100,000 atoms, 16 × 2 | | | 0.22, **0.29** |

- One fast atom renews all lists, and the cascade still gains 1.6 times, where the plain crystal gains 1.8. So no anchors for single atoms were built.
- **`drift` is slower than in 0.7.0.** Its ranks wait for 0.32 of the cores' time, and work for 0.18. With 30,000 atoms on 4 × 1 it took 0.43 against 0.38.
  There the cuts were steady, but the slowest node changed from step to step, and some began their turn up to 35 ms late. The analysis and the services on the same cores are the suspects.
- **A gang suffers more than tasks do when its CPUs are taken away,** since all wait for each core that stalls.

## Not done

- **A snapshot still has 104 bytes an atom.** Without forces it would have 80. The melt with 400,000 atoms on 2 × 2 crowded cores took 0.46, 0.53 and 0.54 s a step with them, and 0.51, 0.55 and 0.52 without.
  Each recovery would then need one more evaluation, which is a whole step of a costly potential, and an analysis that first asks for forces on a resume would lack them. So they stay. 65 bytes would also change the blocks' documented types.
- **Pieces are not domains.** In each step, atoms travel to their cells' nodes, which took a tenth of the turn of `clusters`. The first move of pieces starts the gang again, and cost it 6 s.
- **A gang drops a slow node,** although the cuts could give that one less.
- **A box under a cutoff wide** shares totals between all pairs of an atom's copies. Folding them into one row first would also halve the messages between two nodes.
- **A periodic box rounds positions** to about 10⁻¹⁵ of its side, also near the origin.
