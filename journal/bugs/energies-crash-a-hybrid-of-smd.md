# Our `compute pe/atom` crashed a hybrid with `smd/tlsph`

- **It showed** as a crash of LAMMPS's example `rubber_rings_3d`, in `PairHybrid::compute`.
- **Cause.** The first call of `smd/tlsph` returns before it makes its array of energies, and the hybrid then reads that. Plain LAMMPS crashes too if the script defines such a compute.
- **Wrong guess.** Not asking for energies at the set-up changed nothing: LAMMPS tallies there for every compute that exists.
- **Fix.** A hybrid under `atom_style smd` gets no such compute, and its atoms' energies are NaN.
- **Test.** `test_the_energies_that_lockstep_asks_for_do_not_crash_a_hybrid_of_smd`.
