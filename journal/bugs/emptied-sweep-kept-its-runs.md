# An emptied sweep kept its old runs for good

**Found by** an independent test of the clients.

**How it showed.** After `rm -r OUT/*` and a new sweep, the nodes still held runs that no folder named.

**Cause.** Only a run's folder forgot its hidden part.

**Fix.** Sweeps hold their folder in the same way as runs.

The run of one removed member is not deleted. Its folder may only have been moved away, and nothing can show that it has not.

**Test.** `test_an_emptied_sweep_gives_up_its_runs` in `tests/client/test_whose_folder.py`.
