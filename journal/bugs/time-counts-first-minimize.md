# The time counted the iterations of a first `minimize`

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as 0.3 ps in place of 0.2 ps.
- **Cause.** The time was read before LAMMPS drops those iterations, which it does as a run begins.
- **Fix.** The translation moves the clock as a run does. It costs nothing.
- **Test.** `test_it_is_spread_and_right`, "the time after a first minimisation", in `tests/apps/lammps/test_lammps_spread_rules.py`.
