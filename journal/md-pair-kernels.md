# The pair kernels on one core

## The problem

Lennard-Jones and EAM took six times an estimated floor, and a prototype in C with cluster pairs and mixed precision was five times as fast as they were.
And spelling decided speed: `pair_style = "lj/cut"` ran LAMMPS's code, and `"eam/alloy"` a kernel that evaluates each pair twice.

Times here are nanoseconds an atom, for 16,384 hot atoms and their ghosts on one Zen 5 core at 3.5 GHz. The machine was busy, and the same call varied by half from minute to minute,
so compare only within a row. "AVX2" is the same core with code for Haswell. No Intel processor was measured.

## The roofline

For eight doubles, a fused multiply-add or an addition takes 0.15 ns, a store, a compression or an expansion 0.29, a division 1.1, and a square root 2.1.

| For an atom | LJ liquid | Copper |
|---|---|---|
| Pairs within the cutoff, and listed chunks of eight | 28, 6.0 | 21, 5.3 |
| Divisions and roots of those pairs alone | 4 | 14 |
| Loads and stores for rows of points, forces and tables, counted by hand | 30 | 60 |
| Before, at best | 81 | 233 |
| In short loops, at best | 72 | 158 |

So moving rows is the limit, and arithmetic is not. The old kernels were almost as fast with AVX2 as with AVX-512, which should have told us at once that they were waiting, not working.

## Cluster pairs lost

A point meets eight points in a row, under a mask, so nothing is gathered. Lists come from a tree of bounding boxes. EAM compresses the pairs within the cutoff before it looks up tables.
Commit a8e35c92 has all of it as a patch. These are the best of 40 calls in turns:

| | Rows, one loop | Cluster pairs | **Rows, short loops** | The same three with AVX2 |
|---|---|---|---|---|
| LJ | 85 | 65 | 80 | 94, 165, 81 |
| LJ, two types | 157 | 98 | 126 | 184, 229, 144 |
| Copper | 246 | 211 | 162 | 283, 394, 204 |
| Copper and zirconium, `eam/fs` | 849 | 563 | 564 | 1,033, 956, 694 |
| Building LJ's lists once | 175 | 110 | | 201, 150 |

I expected 25 for LJ. An atom meets 12.6 clusters, so only 28% of the lanes hold a pair. With sixteen floats that waste is cheap, and with four doubles it is ruinous.
A second kind of list, only for LJ with AVX-512, would gain a fifth of its forces and a quarter of its lists. That did not seem worth a second kernel.

Other forms of LJ's loop over clusters, where the plain one took 63 to 77:

| Form | |
|---|---|
| Fewer steps between the division and the sums | 57 |
| Distances and divisions some entries ahead of the sums | 54 |
| Two entries at once, or two points for one cluster | 66, 70 |
| Three loops, or the same with pairs compressed before the division | 77, 115 |
| **Cheaper exact sums:** no rounding at all, which bounds what any trick can gain | 53 to 73 |

Exact sums cost at most a fifth, and in the pipelined loop nothing that we could measure, so they stay as they were.

## What won

Each leaves the forces' digits as they were.

**Short loops.** From loading an index to adding a force is over a hundred cycles, and a core's schedulers hold only a turn or two of so long a loop. Now 32 chunks go through
gathering, locating, looking up and scattering in turn. Chunks beyond the cutoff drop out without a branch. That gained LJ nothing by itself, and nor did aligning the arrays.

**Knots in place of cubics.** A value and a slope at each sample take half the memory, and two knots are still one load. Tables that were equal for several pairs of types are read from one place.
Medians of 40 calls in turns, at a busier time:

| | One loop | Short loops | With knots | The same three with AVX2 |
|---|---|---|---|---|
| Copper, 500 samples | 340 | 261 | 268 | 420, 345, 354 |
| Copper, 10,000 samples | 555 | 437 | 347 | 617, 485, 423 |
| Cobalt and aluminium | 771 | 558 | 487 | 888, 697, 594 |
| Copper and zirconium | 1,514 | 993 | 935 | 2,508, 1,445, 1,178 |

**Masks first, then lists.** A store whose address depends on a comparison holds up the loads after it. With the comparisons in a loop of their own, building lists fell from 242 to 201 for LJ,
from 220 to 181 for copper, and from 221 to 178 with AVX2.

**Tables without gathers** cannot agree with LAMMPS. Two registers hold 16 pieces. Even with degree 15 in each, the pair force of five shipped files was off by 2e-9 to 7e-4 eV/Å,
because the files have knots and rounded digits of their own. So no kernel was built. It belongs with mixed precision.

## Spelling

A pair style that is only `lj/cut` or an `eam` now gets these kernels. LAMMPS mixes the coefficients and the cutoffs, and we read them from it.
Each run makes [both checks](md-vectorised-styles.md#trusting-them), with the rounding on. Of the 20 shipped setfl files, only `NiO.eam.fs` misses 1e-10, and keeps the kernel that it had.

A snapshot's plan of domains depends on the kind of lists. So a new run notes the kind in its identity, and a run without that entry goes on as it began.

## Whole timesteps

Inline on one core, with 19,000 atoms, on inputs that played no part above. Three turns each. LAMMPS has its INTEL package in double precision, with the best of three skins and two builds.

| | 0.7.0 | 142c14d8 | LAMMPS |
|---|---|---|---|
| Krypton, `[lj]` | 325, 328, 346 | 284, 339, 378 | 281, 283, 313 |
| Argon and krypton, `lj/cut` | 2,191, 2,252, 3,048 | 481, 555, 715 | 339, 354, 526 |
| Tungsten, `eam` | 1,153, 1,339, 1,353 | 822, 842, 953 | 1,341, 1,445, 1,486 |
| Nickel and aluminium, `eam` | 670, 683, 721 | 556, 572, 695 | 679, 874, 1,164 |
| Vanadium and iron, `eam/fs` | 1,081, 1,588, 1,975 | 528, 835, 891 | 1,456, 2,606, 2,768 |

## Not tried

- EAM's first round could keep each pair's two slopes for the second, which would then need no root and no table. That takes 500 bytes an atom, so it suits only small domains.
- LJ with few types could pick its coefficients from a register, as the patch does.
