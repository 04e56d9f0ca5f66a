# Stochastic rescaling of all atoms was too cold

- **Found by** a model tester of the scripts.
- **It showed** as diamond at 297 K where LAMMPS has 300 K.
- **Cause.** The plain integrator rescaled by the kinetic energy of half timesteps.
- **Fix.** That path is gone, and the thermostat measures whole timesteps as it did on a group. It costs one more short task a timestep, as `berendsen` does.
- **Test.** `tests/apps/md/test_md_thermostats.py`.
