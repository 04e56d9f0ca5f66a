# SNAP and MEAM by moments

## The problem

The goal was six times tuned LAMMPS for whole runs. On one Emerald Rapids core, the kernels alone had 3.9 for SNAP with its ZBL, and 5.8 for MEAM.
Times are µs an atom for 1,200 atoms of a shaken crystal, as the sum of each chunk's best time.

## SNAP

A profile gave 40% to the recursions for each neighbour, and 35% to the slopes' table. Both were near the multipliers' limit, so only fewer operations could help.

- **Moments.** With a rotation as two complex numbers, each element of a Wigner matrix is a power of each, times a short polynomial in one real number. The sums over neighbours of such products are as many as the matrices' real numbers, and each costs one multiply-add. A sparse matrix turns them into elements once for each atom. For `twojmax` 6, a neighbour's two passes fell from about 2,100 operations to 600.
- **Shared products.** An [earlier try](md-waiting-kernels.md) paired terms with one common factor, and lost. Terms with *both* factors in common belong to different slopes: 5,807 terms have 3,416 products. Runs of products with the same slopes keep those in registers, for 25,000 operations in place of 35,000.

| | Before | After |
|---|---|---|
| Tantalum with ZBL, `twojmax` 6 | 2.96 | 1.75 |
| The same under AVX2 | 5.11 | 2.78 |
| Tungsten, `twojmax` 8 | 9.98 | 5.20 |
| Tantalum's passes, from the profile, with the change of basis | 1.1 | 0.45 |
| Its slopes | 1.07 | 0.69 |

The two changes came together, so only the profile parts them.

| Not built | Why |
|---|---|
| SNAP as a model of the learned kernel, in real harmonics | Its passes cost half more by count, and its products lack one of the two rules that make the table sparse. |
| Each triple once, with the slopes of all three factors | About as many operations by estimate, and two more sums in memory for each product |
| Straight code for the slopes | 25,000 instructions for `twojmax` 6, and 118,000 for 8 |

The passes are generated, so each `twojmax` has its own kernel. The cost that sizes a run's grid keeps its old formula, since the grid is part of a run's identity.

## MEAM

| Change | Nickel | Silicon |
|---|---|---|
| Before | 0.79 to 0.82 | 0.31 |
| Angular densities from 19 moments, not from all pairs of neighbours; the screening notes its quotients, which spares the way back a division | 0.77 | |
| The notes are compacted in a loop of their own | 0.77, in noise | |
| Their room is not cleared | 0.74 to 0.76 | 0.34 |
| It is not grown within the loop, where Numba counted references for each neighbour | 0.70 | 0.31 |

I had expected 15% from the first line alone. It gained that in its own loops, and lost most of it to the clearing and the references. Three or five shells in place of seven gave 0.80 and 0.74, where seven had 0.76.
The rest is flat: screening has 30%, at one division for two neighbours, and sorting into shells 14%.

## Against tuned LAMMPS

From `benchmarks.md.kernels` with 2,400 atoms on one core, in nanoseconds for an atom and a whole timestep. LAMMPS has its best build and skin. Whole runs on 32 cores were not timed, and will lose their waits.

| | Before | After, twice | LAMMPS | Times |
|---|---|---|---|---|
| SNAP with ZBL | 3,221 | 1,912, 1,881 | 12,521, 12,367 | 6.5 |
| MEAM | 921 | 753, 751 | 5,177, 5,187 | 6.9 |
| SW | 114 | 114, 117 | 250, 250 | 2.1 |

## SW

Its forces take 95 ns, and tuned LAMMPS's 224. Lists and distances are nearly half of that, and merging two divisions might save 5%. A whole run is decided by [the timestep](md-tiles.md), so the kernel stays.
