# `export` left out what a script did after its last run

- **Found by** a reading of the code. The manual only admitted it.
- **It showed** as a data file with all 128 atoms and the old box, after `run`, `delete_atoms` and `change_box`.
- **Cause.** `export` wrote the blocks that the step had measured and drawn, which are read when a run pauses or ends.
- **Fix.** If a command that may change the system has followed, the script's last step also saves the system as the script leaves it, or as a last `clear` finds it. Only `export` reads those blocks. A script that `md` runs has no such commands.
- **Considered.** Saving them after any command would fail an ordinary ending: LAMMPS writes no restart file after `uncompute`, if a thermo column still names that compute. So definitions and output are listed as harmless, and every other command counts.
- **Test.** `test_what_a_script_does_after_its_last_run_is_exported` in `tests/apps/lammps/test_lammps_export.py`, and `test_an_export_follows_the_lines_that_are_added_at_the_end` in `test_lammps_edits.py`.
- **Cost.** Such a script's last snapshot has its atoms' arrays twice.
