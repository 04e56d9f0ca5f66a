# What a script printed after `log none` was lost

- **Found by** an independent test as a user.
- **It showed** as a result that was in no file and on no terminal.
- **Cause.** LAMMPS runs without a screen.
- **Fix.** `log none` opens `screen.log`. Printing to the rank's output was not chosen, since that is neither saved twice nor free of repeats after a fault.
- **Test.** `test_results_are_kept_without_a_log_and_appended_files_whole` in `tests/apps/lammps/test_lammps_written_files.py`.
