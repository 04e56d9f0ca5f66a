# `checkpoint --no-pause` paused a queued run

**Found by** a model tester of the clients.

**How it showed.** The run stayed paused, without a word.

**Cause.** Only an active run took the way without a pause.

**Fix.** Every run that is not stopped takes it. If a queued run's last saved step is not published, the command fails and says so.

**Test.** `test_a_checkpoint_without_a_pause_leaves_a_queued_run_queued` in `tests/client/test_fetching_truly.py`.
