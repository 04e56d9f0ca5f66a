# The default cutoff left out unlike pairs

- **Found by** a model tester of `md`.
- **It showed** as 2.5 in place of 3.5.
- **Cause.** Only like pairs' sigmas counted.
- **Fix.** All count. A run that has begun keeps its cutoff.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
