# The steps in doubt could begin after the first spoilt one

**Found by** a review of the code, and the simulation.

**How it showed.** A node went wrong in step 5, came back with an empty disk in step 11 and was then found out. No earlier step was in doubt. A rare task was likewise vouched for by samples that never met it.

**Cause.** Without the run's record on its disk, a process knew only its own first step, and `compared` was one number for all tasks.

**Fix.** A node that has worked for the run in an earlier process says so. Each answer also says when that node last agreed on that very task.
An independent test then lost that knowledge by a resume. So `compared`, which the record keeps, now stays before any step whose task has not been compared since. That also keeps the checkpoint from before it.

**Test.** The second to fourth test of `tests/simulation/test_doubts.py`. `--sick` now demands that no wrong step lies before the first in doubt.
