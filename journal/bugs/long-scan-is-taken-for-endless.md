# A long scan of `run 0` was taken for an endless loop

- **Found by** an independent test as a user.
- **It showed** as "1,000,000 commands went by without a run". A script of over 100,000 runs was refused too.
- **Cause.** Only a run with timesteps reset the count.
- **Fix.** Any `run`, `minimize` or `next` resets it. After 100,000 runs the rehearsal stops counting, and the run ends with the script.
- **Test.** `test_what_lammps_runs_is_accepted` in `tests/apps/lammps/test_lammps_rehearsal.py`.
