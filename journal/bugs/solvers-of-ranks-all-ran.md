# The solvers of ranks that share a core all ran at once

- **Found by** an independent test of moving cores.
- **It showed** as up to 6 runnable solvers on 2 cores, which breaks P4.
- **Cause.** The baton's timer put only the rank's own thread to sleep.
- **Fix.** A slice does not end while another thread or a descendant of the rank is runnable (`preloaded/company.c`). Stopping them instead would [change their results](suspension-changed-users-results.md). It still ends at a wait for another rank, and if something already ran when the turn began, since that may never end.
- **Cost.** Three system calls in each slice of a shared core.
- **Test.** `tests/gang/test_baton.py` and `tests/worker/test_process_trees.py`.
