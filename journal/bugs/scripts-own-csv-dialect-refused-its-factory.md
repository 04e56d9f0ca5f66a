# A script's own CSV dialect refused its factory

**Found by** an independent test of the fixes.

**How it showed.** The program did not use `csv` at all. No release had this.

**Cause.** The dialects counted as a setting of every program.

**Fix.** They count only if the program imports `csv` or pandas. A factory is refused only for a redefined standard dialect, since any other is missed with an error.

**Test.** `test_a_dialect_that_only_the_script_uses_is_no_setting` in `tests/bundle/test_no_setting_is_dropped.py`.
