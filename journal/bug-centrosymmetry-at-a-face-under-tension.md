# Under `fix deform`, neighbour computes of atoms at a periodic face differ from serial LAMMPS's

- **Found by** the model that mended [the forces of such dumps](bug-deform-values-recomputed.md).
- **It showed** as 3 parts in 10,000 of `centro/atom`, at a strain of 2e-5 in each timestep.
- **Cause.** LAMMPS stretches its own atoms and not their ghosts, so the value depends on which side of the face it has an atom, and on its number of ranks. `md` does not know which atoms LAMMPS has yet to wrap.
- **Fix.** None. With `neigh_modify check no` the values are equal. Keeping such scripts on one node would take in most tensile tests, for a difference that LAMMPS has between two numbers of ranks.
- **Test.** `test_centrosymmetry_at_a_face_under_tension_is_that_of_serial_lammps` in `tests/lammps_app/test_lammps_spread_rules.py`, which is expected to fail.
