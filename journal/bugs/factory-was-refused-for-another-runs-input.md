# A factory was refused for the changed input of another run

**Found by** an independent test of the fixes.

**How it showed.** One script gave two runs a file each, and a change of the first file stopped the second run. No release had this.

**Cause.** Every input that the script had named counted as one that it might have read for the factory.

**Fix.** One that has gone to a factory as a path no longer does.

Which run got a file's contents cannot be told, so such a file still counts for all later runs of the script.

**Test.** `test_the_input_of_an_earlier_run_is_not_a_factorys` in `tests/bundle/test_captured_once.py`.
