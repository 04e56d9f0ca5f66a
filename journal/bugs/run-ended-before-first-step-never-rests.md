# A run that ended in its first step was never searched

**Found by** model testers of the core and of the operator's tools.

**How it showed.** After a program failed in step 0, `drain` moved nothing and said `drained`, although step 0 was on two disks. Every `cluster stop` took 60 s, and the resumed run waited for the drained nodes.

**Cause.** The search of a stopped run, and the check of what a draining node holds, both skipped a run whose ledger knew no saved step. That is just the run whose disks may know more.

**Fix.** Neither looks at the ledger's saved step any more. It costs one search for each such run.

**Test.** `tests/simulation/test_unstarted_runs.py`, the first two tests.
