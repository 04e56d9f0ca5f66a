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
