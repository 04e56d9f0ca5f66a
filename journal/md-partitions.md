# How MD divides its work

This is the design up to 807a752. [One hop a timestep](md-one-hop.md) has replaced its halos and slabs.

A timestep of a cheap potential is 1 to 10 ms of work per partition, followed by an exchange with
all neighbours. The runtime's cost per task, the bytes under TLS and the wait for the slowest
neighbour all matter.

## One task and one exchange per timestep

Migration, ghosts, forces and integration are one task. Atoms that leave a cell ride in the same
block as the ghosts, and every neighbour looks through them, which is why a cell must be 1.5 cutoffs
wide and an atom may move at most 0.49 cutoffs. EAM has a second round, for the embedding slopes.

## One border, or six faces

The first version (525786f) gave one block to all 26 neighbours. For a million atoms on four nodes
that is, by count, 30 MB per timestep between nodes, of which a fifth is read. Since 8ae6461 each
face is a block, and edges and corners are read from a face. That costs five more outputs a task,
which shows with 4,000 atoms a partition: one core took 383 ns per atom before and 456 ns after
(different machines and runtime versions, so only a hint). A block for each of the 26 neighbours was
not built: at about 25 us a block in the agent, it would cost more than the bytes it saves.

## One message for each partner

With 19 million atoms on 16 nodes, 14.5 MB left each node on every timestep. An edge's neighbour read a whole face, so compact
regions, which have more edges on other nodes, would have made it worse. Once blocks no longer crossed the agent, the 26 blocks that I had
ruled out above became affordable. The sender now chooses each partner's ghosts by their distance from its box, and leaves out the type
when there is only one. A reverse halo needs the same thing: it must know whose each ghost is.

MB out of a node in one timestep, from the sizes of one partition's real messages and each placement's cuts (900 partitions, 16 nodes):

| | Consecutive partitions | Bricks, 4 x 2 x 2 | The leader's compact regions |
|---|---|---|---|
| Six faces | 12.0 | 15.6 | |
| A message for each partner | 8.0 | 5.1 | 5.4 |

One core, inline, in ns an atom and timestep (the best of three alternating runs on a busy machine). The last column also has the saved forces.

| | 23,000 atoms, 7 partners | 4,000 atoms, 26 partners | 4,000 atoms, 8 partners | EAM | One timestep a step |
|---|---|---|---|---|---|
| Six faces | 214 | 280 | 307 | 769 | 630 |
| A message for each partner | 195 | 301 | 234 | 764 | 389 |

So 26 small messages cost about 7%, and the default grids with such small partitions are flat.

## Columns that do not change

A timestep copies each atom's row, because blocks are write-once. Only EAM used two of the 13 columns, and it now keeps them apart. I meant to
move the id and the image flags to a block that lasts the whole step, and measured first: the copy takes 2.8 ns an atom with 13 columns, 2.6 with 11 and 1.6 with 7, of
about 200. Atoms migrate on every timestep, so the lasting block would need an index and a second table for arrivals. That was not built, for half a percent.

## Cubes or flat grids

Cubes have the fewest ghosts, so I began with them. But in a 4 x 4 x 4 grid every partition
neighbours 26 of the other 63, so no core has work while borders travel. One traced run each of the
melt on 4 x 6 cores, on a host that was busy with other work, so only neighbouring runs compare:

| Grid | ms per timestep | Busy cores of 6 |
|---|---|---|
| 4 x 4 x 4 | 87 | 3.6 |
| 8 x 6 x 1, the next run | 69 | 4.3 |
| 4 x 4 x 4, later | 48 | 4.2 |
| 12 x 6 x 1, the next run | 47 | 4.7 |

Grids of 16 to 127 partitions are now flat when their cells stay four cutoffs wide. Tall cells also
average over droplets. The melt went from 37 to 29 ms per timestep on a quiet machine, together with
changes to the runtime.

## Slabs of a dense partition

A partition whose last step had the work of two 5 ms tasks or more is cut into slabs. Two things were
wrong at first (0271ea0):

- The cut sorted whole atoms and had two outputs per slab. It took about twice as long as a slab's
  forces, so splitting gained nothing. It now sorts only points, into one block that is split without
  a copy. Per atom, cutting takes 59 ns, the slabs 244 ns, and joining with integration 84 ns.
- Only the joining task counted as one that neighbours wait for, so the busiest partition's slabs ran
  last. Urgency now spreads to the tasks that feed it within a round.

Most uneven systems are now evened out by [domains](md-following-density.md) before slabs are needed.
A third of a dense Lennard-Jones timestep is still serial, which caps the gain at 2.7 times. Slabs
that keep their atoms for a whole step would lift that cap, but each would need all the borders and
could not be shipped cheaply. That design was not built.
