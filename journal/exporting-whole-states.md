# Exporting a script's whole state

`export` wrote a data file from the analysis's arrays, and so refused charges, bonds and tilted boxes. It advised
`write_data`, but a changed script cannot resume. The state of a stopped water run could not be had at all.

| Option | Outcome |
|---|---|
| Load the memory image in `export` | Not built. It costs a step nothing, but an image is code, and `export` runs none from a snapshot. It also fits one build of LAMMPS, and a script that has ended has none. |
| Save more arrays, and format them ourselves | Not built. Each of some 30 atom styles has its own columns and sections, and the coefficients that a data file brought would be lost. |
| `write_data` in each step | 37 ms for 10,125 atoms of water with PPPM, and 49 ms for 32,000 beads with a short cutoff. |
| `write_restart` in each step, converted by `export` | 24 ms and 17 ms: 1.3 and 3.5 timesteps of one core. It adds 7% and 30% to the memory image's bytes. **Chosen.** |

The times are medians of 30 steps on one core of a busy machine. They include putting LAMMPS's memory back, since
either command sets the system up again and reorders its atoms, which would change the trajectory. They do not shrink
with threads. Systems of `atom_style atomic` pay nothing, because their arrays are whole.

A restart file gives up the values of `fix property/atom` and `fix cmap` only to a script that defines the same fix. Scripts
with those save the data file itself.

Two traps: without `pair ij`, `write_data` drops the cross terms in silence. And without `noinit`, the conversion
asks for a kspace style and potential files, which a restart file does not hold.

LAMMPS writes coefficients with six digits. Positions, velocities and charges have all of theirs.
