# A dump's `thresh` was never tried

- **Found by** an independent test of scripts.
- **It showed** as `KeyError: 'averaged'` in step 0, for a threshold on a variable with an average. A threshold on `id*id*id*id*id*id*id*id` chose the wrong atoms.
- **Cause.** Frames are written where the averages are unknown, and formulas of ids and types computed with integers. As a column, either failed the trial, but the trial dropped every `thresh`.
- **Fix.** The trial compares the values that thresholds take. A frame with an average is left to LAMMPS, and formulas compute with doubles.
- **Test.** `test_the_trial_compares_what_a_threshold_takes`, and "a threshold on a large power", in `tests/apps/lammps/test_lammps_spread_rules.py`.
