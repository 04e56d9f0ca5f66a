# `export` wrote zeros as the coefficients of `lj/long/coul/long`

- **Found by** an independent test as a user.
- **It showed** in `PairIJ Coeffs`, with exit 0.
- **Cause.** That family restores its coefficients into other arrays than it writes, and only a set-up copies them.
- **Fix.** Such a script saves the data file itself. A state that 0.8.0 saved is exported without pair coefficients.
- **Test.** `test_a_state_within_a_run_is_exported_whole` in `tests/apps/lammps/test_lammps_export.py`.
