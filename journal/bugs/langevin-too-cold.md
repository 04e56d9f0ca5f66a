# The Langevin thermostat was too cold

- **Found by** a model tester of the scripts.
- **It showed** as diamond at 296 K where LAMMPS has 300 K.
- **Cause.** The BAOAB splitting holds the velocities of half timesteps at the temperature. Those of whole ones are colder by (ωΔt)²/4.
- **Fix.** Friction and noise act between the two half kicks. A jolt now counts towards the renewal of an atom's anchor. Every such trajectory changes, at no measured cost. A resumed run says so.
- **Test.** `tests/apps/md/test_md_thermostats.py`.
