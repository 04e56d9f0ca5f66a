# An old member's missing input held back further values

**Found by** an independent test of the fixes.

**How it showed.** The sweep was said to have another program. No release had this.

**Cause.** The [comparison](further-values-mixed-two-programs.md) took a failure to load that member for another program.

**Fix.** It takes the last member whose inputs are still there.

**Test.** `test_they_do_not_need_the_inputs_of_earlier_members` in `tests/client/test_what_a_sweep_runs.py`.
