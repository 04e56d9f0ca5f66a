# A renamed column replaced `time`, or failed the run

- **Found by** an independent test as a user.
- **It showed** under `thermo_modify colname` with the names `time`, `atoms` and `clusters`.
- **Cause.** Only five names counted as taken.
- **Fix.** A column keeps LAMMPS's own name if its new one is that of a step's own value, of another column, or of anything that the analysis publishes. A script with a column named like a measurement is left to LAMMPS, where that can be told.
- **Test.** `test_a_renamed_column_replaces_no_other_value` in `tests/apps/lammps/test_lammps_parsing.py`.
