# `dt/reset` began a run with the forces of later fixes

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a first timestep of 1.4664 fs in place of 1.4732 fs.
- **Cause.** LAMMPS sets fixes up in their order, and `md` always took the changed force.
- **Fix.** The stage says how many of its forces come first. It costs nothing.
- **Test.** `test_it_is_spread_and_right`, "a timestep that is chosen before a force is added", in `tests/apps/lammps/test_lammps_spread_rules.py`.
