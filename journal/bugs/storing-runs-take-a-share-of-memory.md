# Runs that only stored copies on a node took a share of its memory

- **Found by** a model tester, from reading.
- **It showed** on boards without processes: of two runs with blocks on a node, the smaller one was refused memory well below half.
- **Cause.** The equal part of which a run is sure counted every run that had copies or results there.
- **Fix.** It counts only the runs that have blocks there.
- **Test.** `test_runs_that_only_store_copies_take_no_share_of_the_memory` in `tests/board/test_flow_control.py`.
