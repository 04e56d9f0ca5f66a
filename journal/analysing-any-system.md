# Analysing any system

A trial as a new user found that a sheared polycrystal got no frame and no warning. The analysis took a box for
three lengths, and needed each atom in the partition of its cell. MPI ranks and moving domains have no fixed cells.

## Tilts

`Prism` has all the geometry, and `md`, scripts and the toolkit describe their box by one `System`. Atoms keep their
true positions. Only the questions "which cell?" and "how near a face?" are asked in upright coordinates, where a halo is
deeper by the face's slant. The searches for pairs needed no change, since they never knew the box: a ghost comes with its shift.

Searching in fractional coordinates was the other way. It was not built, because it would round upright boxes otherwise.

A flip needs no code. LAMMPS changes the image flags with it, so unwrapped positions go on smoothly.

A user's function that applies `lengths` would be wrong in a tilted box, without an error. It is refused unless it also asks
for `box_vectors`. The rehearsal runs no timesteps, and so never sees a shear: it looks for a fix that names a tilt.

A wrong guess: coordination differed from `compute coord/atom` for a sheared box, and that looked like our fault. But
`fix deform` moves the box after LAMMPS has placed its ghosts. On timesteps at which the box rests, the two agree exactly.

`md` itself still has no tilts. It takes a triclinic script whose tilts are under 1e-14 of the box and that has nothing to tilt
it, and writes the zeros into its files. The 17 scripts of the spreading tests gave LAMMPS's files in that form too.

## Pieces whose atoms lie anywhere

| Option | Outcome |
|---|---|
| Hand atoms to the neighbouring cells only | Wrong after a flip or a balancing, which move atoms across many cells. |
| A message for each pair of partitions | 268 million messages for 16,384 ranks. A graph is declared before anybody knows which would be empty. |
| Hops by the digits of the distance, in base 8 | At most 7 messages for each partition and digit: 31 in all for 16,384. An atom that is at home does not travel. **Chosen.** |

A cell sorts its atoms by id, so that no sum depends on who had them. Starting points for `msd` stay with the piece. Sending
those of strays to all partitions, as cells do, would pass half the system through one core after a flip. They meet
the requests for them at the partition `id % partitions` instead.

## Bonds

A bond is a row of partners' ids for each atom, as in LAMMPS, so it travels like any other array. Each half is a cylinder with round
ends. For the tracer that is a sphere whose centre differs from ray to ray, and for the compositor it is the sphere around it. So
frames still do not depend on the partitions. A chain of small spheres would have needed no change to the tracer, but some ten
spheres for a bond, each shading the others. It was not built.

## Times

CPU seconds for a step of the default analysis, on 8 partitions in one process, as the median of five steps on a busy machine:

| Atoms | Upright | Tilted | Anywhere, near their cells | Anywhere, at random | 0.75 bonds an atom |
|---|---|---|---|---|---|
| 4,000 | 0.059 | 0.062 | 0.086 | 0.073 | 0.104 |
| 500,000 | 0.47 | 0.42 | 0.48 | 0.46 | 1.18 |

Upright boxes keep their bytes. In turn with 0.7.0, 500,000 atoms took 0.363, 0.382 and 0.400 s against 0.408, 0.388 and 0.392 s.
A full HD frame of 6,912 atoms took 0.169, 0.155 and 0.157 s against 0.149, 0.162 and 0.150 s.

## How users' functions are called and tested

A `total` function is called up to eight times for a partition, on overlapping parts, so that each atom counts once with all its neighbours. Its sums are right to rounding.
The run tests both kinds on every partition in every step, with up to 18 more calls.
It stops if a function looks farther than `reach` for even one atom, or if a `total` is no sum, as a mean or a maximum is not.
A function that does not ask for `positions` gets a partition's own atoms, and is tested on their two halves.
`reach = 0` asks for one untested call on each partition, with its own atoms.
