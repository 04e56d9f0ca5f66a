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
