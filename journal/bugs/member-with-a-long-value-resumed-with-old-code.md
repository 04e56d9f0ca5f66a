# A member with a long value resumed with a function's old code

**Found by** an independent test of the fixes.

**How it showed.** A saved function was not replaced by its mended version. No release had this.

**Cause.** The pickle of a member's values overwrote entries of the factory's memo, in which the script's functions are found.

**Fix.** The values are one text, which has no entry.

**Test.** `test_a_member_with_a_long_value_resumes_with_the_mended_function` in `tests/bundle/test_captured_once.py`.
