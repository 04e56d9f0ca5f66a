# A script for phonons was said to compute nothing

- **Found by** an independent test as a user.
- **It showed** for any script without `run` or `minimize`.
- **Cause.** Only those gave the analysis a system.
- **Fix.** Such a script is one step without an analysis.
- **Test.** `test_what_lammps_runs_is_accepted` in `tests/apps/lammps/test_lammps_rehearsal.py`.
