# `run` in a sweep's folder deleted the saved steps of all members

**Found by** an independent test of the clients.

**How it showed.** Even a refused `lockstep run` removed `.lockstep/cluster/`, also under a sweep that was under way.

**Cause.** A folder without `run.json` was taken for one that had been emptied. Sweeps had another mark and another lock.

**Fix.** `output/ownership.py` has one lock for both, and one table of each owner's files. A writer refuses the other kind's folder before it changes anything. A folder stays a sweep's while one member is in it, even without `sweep.json`.

**Test.** `test_a_run_leaves_a_sweeps_folder_alone` in `tests/client/test_whose_folder.py`.
