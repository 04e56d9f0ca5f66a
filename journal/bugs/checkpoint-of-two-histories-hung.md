# `checkpoint` of a run with two histories hung

**Found by** an independent test of the operator's tools.

**How it showed.** It fetched the results, and then neither ended nor printed anything.

**Cause.** It waited for a search of the disks. Such a run gets none, and its status gave no reason.

**Fix.** The status gives the reason, so the command fails with it after 30 s.

**Test.** The last test of `tests/simulation/test_forks.py`.
