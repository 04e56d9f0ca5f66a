# An array of a petabyte counted as the machine's fault

- **Found by** a reading of the code.
- **It showed** as a run that stopped with all its replicas, and published nothing of that step.
- **Cause.** Every failed allocation did.
- **Fix.** A negative size, or one of 100 TB and more, is the script's error.
- **Test.** `test_an_array_that_no_machine_could_hold_is_the_scripts_error` in `tests/apps/lammps/test_lammps_failures.py`.
