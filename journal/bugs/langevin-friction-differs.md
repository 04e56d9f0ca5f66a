# A spread `fix langevin` had another friction than LAMMPS's

- **It showed** as 0.7636 K for 0.7242 K after a quench with `fix langevin 0 0 0.1`, which has no noise.
- **Cause.** `md` damps velocities exactly, and LAMMPS adds a force that lags by half a timestep. They differ by about the timestep over the damping time, at any temperature. `md`'s is the smaller error, but a script asks for LAMMPS's numbers. The trial left random thermostats out, so nothing compared the two. This was the third such fault, after `langevin-too-cold.md` and `csvr-too-cold.md`.
- **Options.** Refusing only 0 K would leave a quench to 1 K wrong. Copying LAMMPS's scheme would still be checked only by statistics.
- **Fix.** Only fixes that the trial compares number by number are spread. LAMMPS runs scripts with `langevin` or `temp/csvr`, and their special cases left the translator and the trial. A stored translation goes on as it began, and says so.
- **Cost.** Such scripts lose `md`'s kernels. An `md` run file still has both thermostats.
- **Mended later.** Under `neigh_modify every` or `delay`, LAMMPS can miss pairs that `md` finds. A script that sets either above 1 is now left to LAMMPS.
- **Test.** `test_a_random_thermostat_gives_lammpss_own_numbers`.
