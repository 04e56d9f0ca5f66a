# PPPM crashed with conda-forge's LAMMPS

- **Found by** a trial of an ordinary script with charges on that build.
- **It showed** as "LAMMPS crashed while Lockstep checked the script", in `fftw_destroy_plan`, at the second set-up of `kspace_style pppm`.
- **Cause.** With FFTW's threads, LAMMPS calls `fftw_cleanup_threads` whenever it destroys one transform. That frees the planner, into which its other transforms still point. glibc leaves freed memory mostly as it was, and our heap clears it.
- **Fix.** That call does nothing. The planner stays in the heap, and so in the snapshot.
- **Test.** `test_pppm_is_set_up_again_for_a_further_run` in `tests/apps/lammps/test_lammps_step_values.py`. It can fail only with such a build.
