# MEAM's kernel differed from LAMMPS with excluded pairs

After `neigh_modify exclude` between two short runs, a script's energy was 5% off, and nothing said so. LAMMPS screens a pair by the neighbours of the atom that has it in its half list, and the kernel by those of each. They agree only if the list lacks no pair. The next check was 1,000 timesteps away.

Any exclusion, and a hybrid that takes pairs from MEAM, now leaves the style to LAMMPS. A run is checked at its start if the last check was 100 timesteps ago.
