# A sweep over variants of a module was taken for an edit

**Found by** an independent test of the fixes.

**How it showed.** `a/force.py` and `b/force.py` were said to be one file that had changed. No release had this.

**Cause.** Files were known by their places in the bundle.

**Fix.** The child that packs a program tells where each file came from.

**Test.** `test_a_parameter_may_choose_among_modules_of_one_name` in `tests/client/test_what_a_sweep_runs.py`.
