# A factory lost `may_change` of an input

**Found by** an independent test of the clients.

**How it showed.** A valid resume was refused.

**Cause.** The pickle names an input by a call without options, which marked it as fixed.

**Fix.** The script's choice is put back after unpickling. The pickle stays as it was, so stored digests still compare.

**Test.** `test_an_input_may_change_if_the_script_has_said_so` in `tests/bundle/test_captured_once.py`.
