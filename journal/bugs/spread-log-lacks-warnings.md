# The log of a spread script lacked LAMMPS's warnings

- **Found by** the project's own records, which admitted it.
- **It showed** as a log without `No fixes with time integration`, for a script that had none.
- **Cause.** `md` wrote only the thermo lines of a run.
- **Fix.** The trial sets up each run in LAMMPS, and its warnings go before that run's table, as do those of `write_data` after it.
  For a density beyond an EAM table, `md` counts such atoms whenever it tallies energies, and writes LAMMPS's warning before the first thermo line of a run that has one. A tiny system in the trial supplies its words.
- **Cost.** The plan has format 4. A hybrid style evaluates its EAM part once more for each thermo line.
- **Mended later.** Where LAMMPS's own code computes the EAM part, as under `hybrid/scaled`, `md` does not see the densities. That code warns once for each process, so its warning would depend on which worker ran a task. Such a script is now left to LAMMPS.
- **Test.** `test_the_log_has_the_warnings_of_a_run` in `tests/apps/lammps/test_lammps_spread_rules.py`, and `test_the_log_has_a_warning_that_only_later_timesteps_cause`.
