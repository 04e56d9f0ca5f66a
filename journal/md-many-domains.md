# The resident timestep on many nodes, and in any box

## The problem

[The resident timestep](md-resident.md) had seen five nodes and wide periodic boxes. Each domain had a link to every other, and sent it a vote in every round: on 512 nodes, 511 messages where about 20 carry forces.
One worker of each node carried all mail. Its bins were one even grid with at most four for each atom, so a droplet in a huge box lay in a few of them.

## The design

- **Links only between neighbours,** made when first needed. Between two renewals no atom moves further than half the reach, so both sides know from the boxes alone who may send mail. After a new cut, or with atoms from anywhere, the senders are announced first.
- **Votes and sums go along a tree** of nested groups: one hop up to 10 domains, two up to 100, and three up to 1,000, with at most 27 links. A vote is known before the forces and needed after them, so a crew's first worker relays it between its chunks. With several rounds, only the last waits for it.
- **Cuts are shares of the box,** so they stretch with it. They come from a sample in which each point stands for the same measured cost, with an atom of a vapour as a fifth of a condensed one. Uneven costs must have wasted twice what the last cut took before there is another.
- **Bins follow the atoms.** Each axis has fine slabs, and a bin begins at each slab that has one of 2,048 surveyed atoms. All domains use that one grid, so they still sort shared atoms alike, and messages need no ids.
- **An open axis** has no offset and no images, and its outermost domains have no end. **A narrow box** has as many laps of images as the reach needs.

## The question for separate machines

On one machine, all nodes share a memory bus and a kernel, and 32 cores make at most ten nodes of three. It cannot say whether 32 machines are faster than 8, with a round trip of 2 ms and processors that differ.
So: are `clusters` with 4 million atoms and EAM with 237,000 faster than under 0.7.0 on 8 to 32 machines, with the same bytes? And does a LAMMPS gang run on separate machines at all?
