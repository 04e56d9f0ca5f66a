# When LAMMPS checks a script's kernels, and what a failed check does

Up to 0.10.0 LAMMPS's own style checked a kernel on the first call, the 100th, the 1,000th and every 10,000th. After a difference it took over, and the script [went on with the atoms that the kernel had left](bugs/failed-check-kept-spoilt-steps.md). A run's end was not checked at all.

## Options

| | |
|---|---|
| Fail the run, and name the timesteps since the last good check | It costs nothing, but up to 10,000 timesteps are published first, and the user must begin again. Not built. |
| Check a step's end only if 100 calls have passed | Shorter steps would be saved unchecked, and so need the first option too. Not built. |
| **Check every step's last timestep, and compute a step that fails again** | No saved step follows a difference that LAMMPS has seen. It costs one call of LAMMPS's style a step. |

The step begins again from the image with which the one before ended. That has mostly been copied already, for the snapshot or its check. From then on LAMMPS's code computes all styles that it has. A run that 0.10.0 began has the old plugin in its image, and keeps the old checks.

The check is a call within the timestep. One after the step would have been simpler, but it may list the neighbours again, and the digits would then depend on the length of a step. So a run that `fix halt` ends has no check on its last timestep, which is not known in advance. A minimisation's end is known from `Update`.

A check is still a sample. A test spoilt a kernel by a short cutoff, and conjugate gradients then stopped just before that cliff, where kernel and LAMMPS agree.

## Costs

These are milliseconds of CPU time a timestep, on one rank with 1,024 to 4,096 atoms, as the median over a run's steps. The releases ran in turn, three times, on a machine with three times as many busy processes as CPUs. So differences of a fifth are noise.

| | Timesteps a step | 0.10.0 | Now | Ratio of the medians |
|---|---|---|---|---|
| EAM | 100 | 1.28, 1.36, 1.11 | 1.40, 0.97, 0.88 | 0.8 |
| EAM | 10 | 2.67, 2.84, 2.18 | 3.54, 2.47, 2.45 | 0.9 |
| Tersoff | 100 | 0.68, 0.70, 0.54 | 0.77, 0.70, 0.54 | 1.0 |
| MEAM, solid | 100 | 1.83, 1.85, 1.26 | 2.12, 2.02, 1.38 | 1.1 |
| MEAM, from 5,000 K | 100 | 2.06, 2.04, 1.37 | 2.28, 1.89, 1.70 | 0.9 |
| MEAM, with a skin of 0.3 Å and `delay 10` | 100 | 1.90, 1.89, 1.47 | 2.75, 2.55, 1.96 | **1.3** |
| SNAP with ZBL | 100 | 7.1, 7.1, 6.1 | 11.7, 11.8, 7.4 | **1.6** |
| SNAP with ZBL | 10 | 8.0, 8.3, 7.3 | 52, 31, 31 | **3.9** |

One call of LAMMPS's SNAP costs as much as 30 to 60 of the kernel's. A check of a sixteenth of the atoms in each step would save most of that, since SNAP and ACE compute atom by atom. It was not built: a difference at one atom could then pass 15 saved steps.

## Winning that back

We tried, and left it. On a quieter machine, tantalum with 1,024 atoms took 2.48 ms a timestep in 0.10.0 and 3.89 now, in steps of 100, and 4.1 and 17.8 in steps of 10, in one run each. So a check takes 140 ms, or 137 µs an atom, which is what LAMMPS's SNAP takes with energies. Our own part of it is one call of the kernel, or a sixtieth.

| Idea | Why not |
|---|---|
| Check in a forked copy of the rank, while the rank goes on | It saves no CPU time, and a gang has all its cores. The step would have to be held, and later ones taken back. |
| Check only atoms whose surroundings are of a new kind, and a sixteenth of the others | By count about 1.06 times 0.10.0, in place of 1.57. But a sample is no proof, and the faults that were found in kernels were mostly at single atoms. |
| Check all atoms by a second, faster program of ours | That is one more SNAP to keep, and the judge would no longer be LAMMPS. |
| Compare forces, and no energies | By estimate a third less, and it would have missed MTP's wrong energies. |

Longer steps remain the remedy: by that count, 1,000 timesteps cost 6% more than in 0.10.0.
