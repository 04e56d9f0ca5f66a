# A long task was suspended only once

**Found by** an independent test of shared clusters.

**How it showed.** Another user's run had one turn, and then no core until the first run was cancelled.

**Cause.** When a task ended, the node forgot the sightings of all tasks with that row's number, also a suspended one of another run. One that had been taken off the board was never seen again.

**Fix.** It forgets by task.

**Test.** The first test of `tests/sharing/test_withheld_cores.py`.
