# A restart file of a step within a run went back in time

**Found by** an independent test as a new user.

**How it showed.** The step was published at 0.4 ps, and its branch ran at 0.

**Cause.** LAMMPS adds up a run's time at its end, and the next run drops what it finds not added.

**Fix.** The time is added up for the writing, and undone with it.

**Cost.** None.

**Test.** `test_lammps_reads_the_dumps_and_groups_and_time_of_a_step_within_a_run` in `tests/apps/lammps/test_lammps_branches.py`.
