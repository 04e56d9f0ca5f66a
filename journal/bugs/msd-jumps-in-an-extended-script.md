# `msd` jumped when a finished script was extended

- **Found by** an independent test of scripts.
- **It showed** as 27.4 for 2.56, after a last `delete_atoms`. Strain and `displacement` take the same way.
- **Cause.** Changes of ids and images lived for one step, and reached the analysis only with a later run.
- **Fix.** The cursor keeps those that the analysis has not seen.
- **Test.** `test_the_analysis_follows_the_atoms_into_an_extended_script` in `tests/apps/lammps/test_lammps_step_values.py`.
