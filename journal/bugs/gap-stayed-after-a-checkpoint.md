# A gap could not be filled once a run from a checkpoint had continued the folder

- **Found by** an independent test of the operator's tools.
- **It showed** as a folder that `verify` failed for good, although the silent nodes had come back with the results.
- **Cause.** The folder refused every run but its own, which has no result before its checkpoint.
- **Fix.** Another run may fill a gap if it has the hash with which the gap ends. The folder stays the later run's.
- **Test.** `test_the_earlier_run_can_still_fill_that_gap_and_no_other_can` in `tests/client/test_going_on.py`.
