# A run could be made longer under a pair style that ramps

- **Found by** an independent test of scripts.
- **It showed** as a quench under `dpd/tstat` that heated up again after the edit.
- **Cause.** Only fixes were checked for ramps.
- **Fix.** A pair style that ends in `tstat` counts too, if its two temperatures differ or it comes from a restart file.
- **Test.** `test_nor_can_one_under_a_pair_style_that_ramps` in `tests/apps/lammps/test_lammps_edits.py`.
- **A first attempt** searched every line, for the sake of runs that have no such note. An independent test showed that it refused a style that had been replaced, and a hybrid's `pair_coeff`. The text now counts only if all pair styles in it ramp.
