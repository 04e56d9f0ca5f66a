# A restart file from `md` lacked a group with a hyphen

**Found by** an independent test as a new user.

**How it showed.** LAMMPS found no `top-layer`.

**Cause.** Any name with other signs than letters, digits and `_` was taken for one of `md`'s own.

**Fix.** Only the one name that `md` makes up is left out.

**Cost.** None.

**Test.** `test_lammps_reads_the_dumps_and_groups_and_time_of_a_step_within_a_run` in `tests/apps/lammps/test_lammps_branches.py`.
