# A compute that was defined between two turns of one run was said not to exist

- **Found by** an independent test of scripts.
- **It showed** as "[analysis] names c_mine, but no run has such a compute".
- **Cause.** The rehearsal sets each line up once, and noted names and tilts only then.
- **Fix.** It notes both at every run.
- **Test.** `test_a_compute_may_be_defined_between_two_turns_of_one_run` in `tests/apps/lammps/test_lammps_rehearsal.py`.
