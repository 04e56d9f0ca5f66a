# An upright prism was dumped as a block

**Found by** an independent test against other programs.

**How it showed.** `read_dump` refused the dump in the run's own box: "triclinic status does not match".

**Cause.** A dump was triclinic only if it had a tilt.

**Fix.** The system says whether LAMMPS has a triclinic box, under `md` and for scripts.

**Cost.** None.

**Test.** `test_lammps_reads_the_dumps_and_groups_and_time_of_a_step_within_a_run` in `tests/apps/lammps/test_lammps_branches.py`.
