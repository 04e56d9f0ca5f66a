# A dump whose `thresh` used a kept result stopped the run

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a `KeyError` at its first frame.
- **Cause.** The condition did not get the results of earlier runs.
- **Fix.** It gets them, as the columns do.
- **Test.** `test_it_is_spread_and_right`, "a threshold on a kept result", in `tests/apps/lammps/test_lammps_spread_rules.py`.
