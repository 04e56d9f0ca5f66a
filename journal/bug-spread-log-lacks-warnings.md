# The log of a spread script lacked LAMMPS's warnings

- **Found by** the project's own records, which admitted it.
- **It showed** as a log without `No fixes with time integration`, for a script that had none.
- **Cause.** `md` wrote only the thermo lines of a run.
- **Fix.** The trial sets up each run in LAMMPS, and its warnings go before that run's table, as do those of `write_data` after it. A warning that only later timesteps would cause, such as a density beyond an EAM table, is still missing.
- **Test.** `test_the_log_has_the_warnings_of_a_run` in `tests/lammps_app/test_lammps_spread_rules.py`. `test_the_log_has_a_warning_that_only_later_timesteps_cause` is expected to fail.
