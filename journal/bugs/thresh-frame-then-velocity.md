# A dump's threshold did not count among what its last frame had computed

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as the temperature after `velocity all scale` where LAMMPS prints the one before, in a spread script whose dump had a `thresh` on a variable with `temp`.
- **Cause.** The new LAMMPS computed only the last frame's columns again.
- **Fix.** It computes the thresholds too. That costs nothing.
- **Test.** `a temperature that a threshold of the last frame keeps` in `tests/apps/lammps/test_lammps_spread_rules.py`.
