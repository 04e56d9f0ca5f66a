# After a very hard collision, the digits followed the cores

- **Found by** a model tester of the fixes to `md`.
- **It showed** as forces of 60,000 whose last digits differed between 2 and 12 cores.
- **Cause.** Domains follow the cores because sums are exact up to a force that no list survives. A force at a step's first or last timestep meets no list, so nothing noticed it.
- **Fix.** Such a force gets a [second try](hard-collision-stops-md.md) too, in one domain. That costs a look at each force once a step.
- **Test.** `tests/apps/md/test_md_second_try.py`.
