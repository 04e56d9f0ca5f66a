# The commit of a step counted reports, and did not name them

**Found by** a review of the design. No fault is known that sends such a report.

**How it showed.** In a test, the report of a node that owns nothing stood in for a missing owner's, and the step counted as saved.

**Cause.** `Steps._complete` compared two numbers.

**Fix.** It compares the names, and the digest is summed over the owners alone.

**Cost.** None.

**Test.** `test_only_its_owners_reports_save_a_step` in `tests/simulation/test_copy_first.py`.
