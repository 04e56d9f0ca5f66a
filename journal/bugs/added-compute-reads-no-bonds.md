# An added `compute reaxff/atom` counted no bonds

- **Found by** a reading of the code, and then reproduced.
- **It showed** as a dump that differed from LAMMPS's, after the compute, `write_data` and `write_dump` had been added to a finished script.
- **Cause.** A snapshot leaves out ReaxFF's lists unless the script has that compute. We had judged that harmless, since a new compute needs a set-up. But `write_data` initialises it without one.
- **Fix.** The state notes that it lacks the lists. Until the next run, a command that may initialise such a compute is refused, with the advice to add `run 0`.
- **Considered.** Saving the lists wherever a run ends makes those snapshots seven times as large, which a large system may not have room for.
- **Test.** `test_an_added_compute_has_the_bonds_of_reaxff` in `tests/apps/lammps/test_lammps_edits.py`.
