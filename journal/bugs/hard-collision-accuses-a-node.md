# After a very hard collision under EAM, a healthy node was set aside

- **Found by** an independent test of `md`.
- **It showed** as steps in doubt whose results were all right.
- **Cause.** The probe set the potential's `rounders` aside, but not its `coarser_sums`. A rank that had sat a step out kept an older value, and rounded the probe's densities otherwise.
- **Fix.** The probe sets aside both, which is all that `Potential.fit` changes. That covers the sums of many-body potentials too.
- **Test.** `test_a_probe_does_not_depend_on_the_forces_that_its_rank_has_met` in `tests/apps/md/test_md_invariants.py`.
