# An XYZ file started with stale velocities

- **Found by** an independent test of the readers.
- **It showed** as 154,144 eV of kinetic energy where ASE had 1.67, for a file that had gone from OVITO through ASE.
- **Cause.** ASE carries OVITO's `velo` along, and adds `momenta`. The reader preferred the former, and of two spellings of a mass, the last.
- **Fix.** Either program may have written last, so a file with both is refused. So are two spellings that disagree.
- **Test.** `test_a_column_that_ase_has_carried_along_does_not_win_over_its_own` in `tests/apps/md/test_md_foreign_files.py`.
