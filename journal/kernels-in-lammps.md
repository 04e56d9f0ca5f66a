# Our kernels inside LAMMPS's ranks

## The problem

Most real scripts need something that `md` lacks, and so run on LAMMPS's ranks. There 70 to 99% of their time goes into the pair style, which the wheel compiles for SSE2.
`md` has kernels for the same styles that are 3 to 30 times as fast. A prototype plugin showed that they keep most of that within LAMMPS.

It must hold that a stop, a fault or another processor changes no byte, that an upgrade changes no run's digits, and that no force is wrong.

## The design

- **A plugin subclasses the stock style while it runs.** LAMMPS installs no header of a concrete style, so the object gets a copy of its virtual table with a few slots replaced. Parsing, errors, restart files, cutoffs and lists stay LAMMPS's.
- **The plugin notes the words that LAMMPS gives the style,** after hybrids and type labels are resolved, with digests of the files that they name. That text is the key of a *binding*: compiled kernels and their tables.
- **Bindings are made once, in the rehearsal,** by `md`'s own readers and its comparison on clusters, and travel with the run. Nodes compile nothing. A style whose key the rehearsal did not meet stays LAMMPS's, and the log says so.
- **Code and tables are part of the memory image.** So a snapshot is complete whatever Lockstep's release, and needs no compiler or cache.
- **Each kernel is compiled for AVX2 and for AVX-512 from the same LLVM code,** without regrouping, so both give the same digits. Which one runs is decided outside the image.
- **Forces always come from the kernel,** whatever is tallied. Otherwise a dump or a measurement would change the trajectory. What a kernel splits otherwise than LAMMPS does, such as Tersoff's stress of single atoms, is added by the stock code once somebody reads it.
- **The stock style checks the kernel on the true system,** atom by atom: at the first call, and then ever more rarely. A check that passes changes nothing.
- **Whatever can reach into the stock style gets the stock style:** `fix adapt`, tally computes, readers of EAM's densities, `newton off`.

## The options

| Question | Chosen | Not chosen |
|---|---|---|
| Who makes the tables | The rehearsal | Rank 0, on demand. That covers arguments that depend on results. But each new cluster would compile for 10 to 30 s while all ranks wait, and MEAM's tables need a second LAMMPS within a rank. |
| Where the code lives | In the image | In the run's bundle. That spares each snapshot some hundred kilobytes, but a snapshot could outlive the code that it points into. |
| How a style is replaced | A copied virtual table | A style of our own under the stock name. It would have to repeat LAMMPS's parsing, restart data and `single`, and would have nothing to be checked against. |
| Which neighbours | A subset of LAMMPS's list | `md`'s own lists. They are faster to build, but exclusions, hybrids and `neigh_modify` would have to be repeated. |

## Charges

Half of all scripts have `lj/cut/coul/long`, `lj/charmm/coul/long` or `buck/coul/long` under PPPM. Their kernel is C++ in the plugin, since it has nothing in common with `md`'s and needs no binding: it reads the coefficients from the style's own restart data. So it also serves after `read_restart`, and with coefficients that follow from results.

- It uses LAMMPS's table of the Coulomb term. A polynomial would need no loads, but the table's own error of 1e-6 would then show in every printed energy.
- It has only a form for AVX2, which gives the same digits everywhere. AVX-512 might gain another third of the kernel, and so a sixth of a run.
- The wheel's KISS FFT is compiled into it, so the whole of `fft_3d` is replaced. LAMMPS still moves the grid. No library was taken, since users would have to install one, and FFTW's plans depend on the processor.

| Seconds on one rank, one run each on a crowded machine | Pairs | With the kernel | PPPM | With our transforms |
|---|---|---|---|---|
| MgO, 2,744 atoms, 150 timesteps | 1.40 | 0.44 | 0.87 | 0.55 |
| Water, 2,187 atoms, 150 timesteps | 1.31 | 0.45 | 0.12 | 0.10 |
| Rhodopsin, 32,000 atoms, 20 timesteps, of which two are checked or tallied by LAMMPS | 3.11 | 1.77 | 0.23 | 0.22 |

Picking the neighbours in two loops, so that no store waits for a comparison, gained nothing. Within a hybrid the first version found no pair at all, since LAMMPS sets `cutforce` only for the whole. The check divided by that cutoff, and passed.

## Against `mpiexec`

`python -m benchmarks.lammps.kernels --repeats 1 --steps 4`, three times, on 4 × 8 cores of a quiet AMD EPYC with 1,200 atoms a core and steps of 4 to 10 s. The peer is the wheel, and only simulates. Lockstep also saves, renders and measures. The first of the three had a busy host.

| Times as fast | SNAP | MEAM | Tersoff | SW | EAM | Water with PPPM |
|---|---|---|---|---|---|---|
| Steady: the median, and the worst | 14.0, 13.7 | 6.1, 5.8 | 5.3, 5.2 | 3.8, 3.3 | 2.7, 2.65 | 1.65, 1.58 |
| With the start, its kernels compiled | 13.0, 13.0 | 5.7, 5.6 | 5.3, 5.0 | 3.6, 3.2 | 2.6, 2.4 | 1.64, 1.57 |
| Our share in forces | 0.65 | 0.55 | 0.36 | 0.29 | 0.72 | 0.28 |
| The goal | 10 | 5 | 5 | 5 | 2.5 | 1.5 |

SW misses its goal. Seven tenths of its time are LAMMPS's messages and fixes, so a kernel that took no time would give 5.4.
On one rank with as many atoms, a timestep took 237 µs: 158 in forces and 66 in fixes. So at 32 ranks about half of it is messages and waiting, which no kernel changes.
MgO had steps that were too long, and was cut off. On 2 × 2 crowded cores it gave 2.1, once. ACE was not timed, since the wheel lacks it, and neither was AVX2.
