# `dt/reset` ignored the forces on atoms that no fix moves

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as timesteps of 3.26 fs in place of 2.61 fs.
- **Cause.** `md` chose the timestep from the forces that it integrates.
- **Fix.** It now counts the forces on all atoms of the group that are not frozen or moved. It costs nothing.
- **Test.** `test_it_is_spread_and_right`, "a timestep that atoms at rest limit", in `tests/apps/lammps/test_lammps_spread_rules.py`.
