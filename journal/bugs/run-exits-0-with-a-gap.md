# `lockstep run` called a folder with a gap complete

**Found by** a model tester of the clients.

**How it showed.** A second run exited with 0, and never tried the gap again.

**Cause.** Only the last step and the phase were looked at.

**Fix.** Gaps, lost snapshots and removed lines count too, and are fetched again. Each run or fetch reads `results.jsonl` once more.

**Test.** `test_a_folder_with_a_gap_is_not_complete_and_is_tried_again` in `tests/client/test_local_folder_history.py`.
