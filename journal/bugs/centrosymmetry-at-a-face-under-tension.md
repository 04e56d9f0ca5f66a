# Under `fix deform`, neighbour computes of atoms at a periodic face differ from serial LAMMPS's

- **Found by** the model that mended [the forces of such dumps](deform-values-recomputed.md).
- **It showed** as 3 parts in 10,000 of `centro/atom`, at a strain of 2e-5 in each timestep.
- **Cause.** LAMMPS stretches its own atoms and not their ghosts, so the value depends on which side of the face it has an atom, and on its number of ranks. `md` does not know which atoms LAMMPS has yet to wrap.
- **Fix.** Such a run pauses on every timestep, and one task repeats LAMMPS's test for a rebuild on all positions. The new LAMMPS gets each atom on the side on which that leaves it. The run is several times slower, and its start names the line that avoids this. A step of over 100 timesteps, or 48 million atoms times timesteps, stays on one node.
  Taking the sides from the start of the run would have been free, but is right only up to the first rebuild.
- **Test.** `test_centrosymmetry_at_a_face_under_tension_is_that_of_serial_lammps` in `tests/apps/lammps/test_lammps_spread_rules.py`.
