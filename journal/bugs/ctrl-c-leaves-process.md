# Ctrl-C during the set-up left a process that never ended

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a caller that waited for the end of a pipe.
- **Cause.** The child that runs LAMMPS holds both ends of its pool's pipes, so it never saw its parent go.
- **Fix.** A thread of that child waits for the parent, and ends it. The rehearsal's child had the same fault.
- **Test.** `test_no_process_outlives_one_that_is_killed_during_the_set_up` in `tests/apps/lammps/test_lammps_spread_rules.py`.
