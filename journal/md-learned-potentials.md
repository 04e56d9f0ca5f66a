# One kernel for ACE, MTP and NEP

## The problem

A lab's costly steps come from learned potentials, and `md` had a kernel only for SNAP. The wheel of LAMMPS has none of these three, and conda-forge's build takes 100 to 2,500 µs an atom.
A prototype in generated C for AVX-512 had shown 16 to 100 times that. It lacked inner cutoffs, ZBL, other instruction sets and `md`'s exact sums.

## The design

All three are functions of sums, over an atom's bonds, of a radial function times a harmonic. So one kernel serves them.

| Part | Form | Why |
|---|---|---|
| Lists, radial terms, repulsions, products, networks | One Numba kernel that reads tables | It is compiled once, for all potentials. |
| The two passes over the bonds | LLVM's intermediate code, generated for each shape of bond, and called by address | Straight code keeps harmonics in registers. A shape takes up to two seconds, and has its own entry in the kernels' cache. |

Each lane holds one atom, as in the other vectorised styles. The prototype had one atom's neighbours in the lanes, which needs sums across lanes and transpositions.
With atoms in the lanes, rounding, loads and virials come from the code that SNAP uses, and an atom's digits cannot depend on its batch.
The price is padding: each type of neighbour takes as many rows as the batch's longest list of that type. That costs most in a random alloy.

No generated C was kept. It would need a compiler on every node, and a second definition for each instruction set.
Python text through Numba was not used for the bonds, since the prototype measured 11.5 s of compiling for one pass of copper.

## Figures

Microseconds of thread time an atom, for about 1,200 atoms of a shaken crystal, with the filtering of a list with a skin of 1 Å.
The Zen 5 machine was overloaded, and the prototype took 1.4 to 2.2 times as long as when it was first timed. So only ratios mean much. "Ours" and the prototype ran 30 times in turn; the others ran by themselves.

| Potential | Ours | Ours ÷ prototype | Ours, AVX2 | The installable code, untuned |
|---|---|---|---|---|
| ACE, Cu | 30 | 1.35 | 48 | `pace recursive`: 450 to 542 |
| ACE, TiO | 5.7 | 1.13 | 10.6 | 108 to 122 |
| ACE, YBCO | 4.3 | 1.13 | 6.1 | 145 to 156 |
| MTP, Fe, level 16 | 6.0 | 0.99 | 7.4 | `mlip`: 399 to 506 |
| MTP, Fe, level 22 | 37 | 1.10 | 43 | 2,504 to 2,544 |
| NEP, C | 5.2 | 1.32 | 7.6 | calorine: 157 |
| NEP, Al | 3.1 | 1.34 | 5.3 | 94 |
| NEP, MoTaVW | 4.6 | 1.70 | 7.5 | 88 |

Beside the prototype, a tuned `pace` had taken 0.76 to 0.9 of the untuned one's time, and nep-adapters 0.44 to 0.49 of calorine's. Neither was run again.
Both instruction sets gave the same bytes.

| Change, by itself | Ours ÷ prototype, for Cu, TiO and YBCO |
|---|---|
| The first version | 1.41, 1.37, 1.37 |
| The densities' products grouped by their commonest factor, and loops that LLVM does not unroll | 1.42, 1.21, 1.16 |
| Two bonds added to the sums at once, which halves the stores | 1.28, 1.18, 1.17. The gain is near the noise. |
| Fences against LLVM's reordering, which spills many registers; all mixed slopes first; 16 chains | Nothing beyond the noise. Dropped. |

## What the formats do not say

The reference codes are under the GPL, so these were found by running LAMMPS on pairs and triples of atoms. A first guess at each of the first three was wrong.

- `inner_cutoff_type: zbl` switches the repulsion off twice over the last `dcut`: by the polynomial of LAMMPS's `zbl`, which also shifts it everywhere, and then by the quintic. Its Coulomb constant has 17 digits.
- `ChebLinear` starts at the first polynomial, not at the constant. It jumps at the cutoff, so LAMMPS's last spline gives forces of 10,000 eV/Å there. Ours has the jump and no such force.
- With `inner_cutoff_type: density`, the basis is still zero below `rcut_in - dcut_in`.
- If the elements differ in `ndensity`, LAMMPS's two evaluators disagree with each other and with ours. All agree once a density of zeros fills the file up, so we keep ours.
- An `.ace` file may lack `E0`, and bonds may differ in their basis. Nine published files from FitSNAP and pacemaker showed these and the last point, which no generated file had.
- `mlip` reports zero for each atom's stress.

The plain evaluation shares the readers with the kernel, so it cannot find a misreading. Only the tests against LAMMPS and calorine can.
For that reason a key or a variant that no reference here could confirm is refused, such as NEP's `smooth_cutoff`. calorine's C++ still reads NEP3 and NEP5, though its Python refuses them.

## The B-basis and the extrapolation grade

An active set with a single entry makes LAMMPS print one invariant, which showed these. Each first guess was wrong.

- The last two factors are coupled to degree 0 like any others, with 1 / sqrt(2 L + 1).
- The active set has the invariants sorted by rank, elements, n, l and coupling, whatever the file's order. A full one has them once for each density, one density after another.
- LAMMPS gave zero for our function of rank 7, so that rank is refused.
- A flat list of `radcoefficients` is in another order than a nested one. Only published files showed this: five of pacemaker's 29 were misread by factors up to 1e13 while all generated ones agreed.

Now 27 of those and YBCO's agree with LAMMPS, the grades within 3e-10. One has a basis that exists only for tests, and one another format. Both are refused by name.

| Where to find the grade | For | Against |
|---|---|---|
| In the analysis, from the snapshot | It leaves the timestep alone. | It needs the potential's files, lists and halo there too, and `lockstep render` has none of them. |
| As a second term of the step's last round, in a spare column of the tally (chosen) | It is the same kernel with other tables, and snapshots keep it. | The simulation waits for it, once a step. |

NEP's further invariants are Wigner's symbols, with no other factor, and its typewise ZBL has DFT-D3's radii to six digits. Both came from calorine's outputs.
GPUMD's files in `format_version 1` give exactly the parameters of the same potentials in the older format.

## NEP's two bases share their rows

Each basis had lists, rows and distances of its own. Now a type's list begins with the neighbours that both reach. These are µs an atom on one Emerald Rapids core, as the sum of each chunk's best time, in two turns.

| | Cu | YBCO | Fe, level 16 | C | Al | MoTaVW |
|---|---|---|---|---|---|---|
| Before | 15.3, 14.9 | 2.49, 2.41 | 3.20, 3.23 | 2.92, 2.95 | 1.77, 1.82 | 2.35, 2.40 |
| After | 14.5, 14.8 | 2.45, 2.49 | 3.28, 3.31 | 2.81, 2.85 | 1.63, 1.62 | 2.18, 2.16 |

It was kept for NEP's 4 to 10%, and may cost MTP 2%. Under AVX2 the network's sixteen sums spilled from the registers. Half as many at a time took C from 4.84 to 4.53, and MoTaVW from 3.36 to 3.14.

## Whole runs

From `benchmarks.md.learned` on 2 × 16 threads of an EPYC, at 1,200 atoms each, three times. Core-µs for an atom and timestep, with the range. A frame is rendered and two copies are saved in each step, while the peers send and save nothing.

| | Ours | Compiled for Haswell | The peer | Times, median and worst | Waits |
|---|---|---|---|---|---|
| ACE, Cu | 52 to 59 | 50 to 61 | conda-forge's `pace recursive`, untuned: 336 to 415 | 6.8, 6.4 | 0.12 |
| ACE, YBCO | 7.8 to 8.6 | 7.8 to 9.0 | The same: 128 to 150 | 16.5, 15.9 | 0.22 |
| MTP, Fe, level 16 | 10.1 to 11.2 | 10.1 to 11.2 | conda-forge's `mlip`, untuned: 500 to 556 | 50, 49 | 0.14 |
| NEP, C | 9.5 to 9.9 | 9.2 to 10.9 | nep-adapters, built for this processor: 41 to 46 | 4.6, 4.3 | 0.14 |
| NEP, MoTaVW | 6.8 to 7.8 | | The same: 34 to 36 | 4.7, 4.6 | 0.21 |

The goals were 12 times, and 10 for NEP. grace-runtime was not run.

I first took the factor of 3.5 over the kernels' times above for a loss in `md`. It is not: on that core, `md`'s whole timestep took 15.7 for Cu and 2.94 for C.
Native code was no faster than Haswell's on the EPYC, so it probably has no wider multipliers, and two threads share them. It later proved to be a Zen 3, with AVX2. Our kernels then slow down with the multipliers, and the peers' scalar code far less.

With AVX-512, on 2 × 1 cores of the crowded Emerald Rapids, two whole runs of each gave these multiples of the same peers. That is no figure for 32 cores, which wait more.

| Cu | YBCO | Fe, level 16 | C | MoTaVW |
|---|---|---|---|---|
| 13.7, 14.0 | 29.5, 24.5 | 82, 73 | 10.6, 12.1 | 16.4, 16.7 |

Under AVX2, the two passes over the bonds are 0.5 to 0.7 of the time. By their instructions and an assumed 2.9 GHz, they keep the multipliers 70 to 90% busy, and each sum needs three operations for each bond.
So in double precision, tuning cannot reach the goals for Cu and NEP on such a machine. Single precision could double the passes' speed.

| Atoms in a chunk | 32 | 64 | 128 | 256 | All |
|---|---|---|---|---|---|
| YBCO | 3.33 | 2.80 | 2.54 | 2.41 | 2.26 |
| MoTaVW | 2.86 | 2.48 | 2.34 | 2.17 | 2.06 |
| C | 2.94 | 2.72 | 2.72 | 2.81 | 2.88 |

An idle core takes whole chunks, so large ones lengthen the waits. Chunks of one type would be both small and full.

[A later entry](learned-kernel-on-avx2.md) has the roofline on that machine, and what was done about it.

## Scripts

A script with one of these styles goes to `md` like any other. LAMMPS may lack the style, so the plugin computes it during the set-up and the trial, and only it.
The trial then checks the translation but not the kernel, unless LAMMPS has the style, against which the plugin checks itself.
