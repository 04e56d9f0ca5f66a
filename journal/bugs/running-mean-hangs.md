# A running mean in a loop of 24 runs never started

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as hours of "Still getting ready".
- **Cause.** A kept result stood for its whole formula, which doubled on each turn.
- **Fix.** It is computed once, at its run's end, and named after that. The plan's format is now 2, which only adds fields.
- **Test.** `test_it_is_spread_and_right`, "a running mean", in `tests/apps/lammps/test_lammps_spread_rules.py`.
