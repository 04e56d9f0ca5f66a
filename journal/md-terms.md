# Every potential on the resident timestep

## The problem

[The resident timestep](md-resident.md) lets the clock choose the cuts, the skin and who takes which chunk. That changes no digit only if all sums are exact.
Our pair kernels round each pair. But the many-body kernels first add up over one atom's neighbours, and LAMMPS's styles and users' code add up as they like.
Each kernel was also compiled twice, alone for the checks and again inside a sweep of its own, and a hybrid style would have needed a sweep for each combination.

## One sweep calls any term

A potential is a list of *terms*. Each is a C function that adds a chunk's results to an array, so the one compiled sweep calls a kernel, LAMMPS's code or Python alike, by its address.
A kernel gets its C entry from a few lines of LLVM, made in each process. The checks before a run evaluate the same terms on a sample, so they test what will run.

| Option | Verdict |
|---|---|
| A sweep for each kernel, as LJ and EAM had | It doubles the compiling, and has no room for hybrids. |
| A sweep in Python | Not built. Three calls for each chunk would cost as much as 64 atoms of silicon. |
| **Calls by address** | Kept. |

## What is rounded

The rule is to round the smallest unit whose input is the same on every division.

| Potential | Unit | What makes its input the same |
|---|---|---|
| `[lj]`, `eam`, a user's pair function | A pair | Differences of positions are exact. |
| Our many-body kernels | An atom | Its neighbours come in the order of their ids. MEAM wants the nearest first, and gets shells of the present distance, not of the anchors'. |
| Most of LAMMPS's styles | An atom | LAMMPS is called with that one atom at the origin, and its neighbours as ghosts. |
| Users' classes, styles with lists for ghosts (REBO), with exchanges (`eim`), or that enter another library (`mliap`) | A cell | Cells follow from the input alone. A cell's atoms are those that lie in it now, and they and their ghosts come in the order of their ids. |

The plan had cells for all of LAMMPS's styles, with atoms assigned at fixed timesteps. Assigning them in every timestep is simpler, since forces then depend on positions alone.
And cells are a poor unit: cuts must run between them, and a core has only one or two. A call for each atom has neither fault.

We also thought of filling LAMMPS's force array with a large constant, so that its own `+=` rounds each term. Ties then round to even, which depends on the order. Rounding down instead would add a drift of momentum.

A style's exchanged sums, such as densities, have no known scale. Each travels as two limbs.

A weak potential first got a finer grid, by its forces at three distances. With a long cutoff those missed the well, and a cold crystal's energies then overflowed the grid unseen. Now a pair function's grid follows the depth of its well. Never going finer than the usual grid was wrong too: in a unit of energy of 1e-12, velocities were 2 to 7% off after 20 timesteps. So a potential whose well and sampled forces are all under 1e-3 still gets a finer one.

## What LAMMPS's code costs this way

Microseconds of forces for an atom, from `benchmarks.md.kernels` on one busy Zen 5 core. Equal runs differ by up to half, and these are the best. LAMMPS is the tuned build's plain code, where we call the wheel's.

| | `morse` | `vashishta` | `tersoff/mod` | `airebo`, by cells |
|---|---|---|---|---|
| At first (e907112b) | 3.9 | 7.1 | 1.9 | 93 |
| Set up once for a chunk, with half lists made half | 1.1 | 4.6 | 1.5 | |
| Ids in an array of their own; our lists for ghosts too | 0.87 | 3.7 | 1.36 | 26 |
| LAMMPS's `Pair` | 0.81 | 3.9 | 1.38 | |

I blamed the gathering's conditional stores for the middle row, and rewrote it twice for nothing. A third of it was one load: each id lay in a cache line of its own.
AIREBO spent two thirds of its time in LAMMPS's listing, which looks 10 Å around every ghost for neighbours within 2. All lists are lent now, so the code that packed far-flung atoms for LAMMPS's bins is gone.

Users' code gained too, against 0.7.0 on one core: a class in Numba from 2.1 to 1.1 µs, and a pair function from 3.3 to 1.1.

## Leads

- Cuts run only between cells, whose numbers are powers of two. Three nodes therefore share a small AIREBO system badly.
- A cell's neighbours are listed anew in each timestep.
- LAMMPS's INTEL package has a vectorised AIREBO. We have none.
- A plain stage whose grid spans the force that would blow it up reads [loads](md-loads.md) only in tallies.
