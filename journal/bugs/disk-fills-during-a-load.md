# A disk that filled while a program loaded failed the run

- **Found by** an independent test with random faults.
- **It showed** as "the program does not load on n3: No usable temporary directory", in a run that had published 199 steps.
- **Cause.** A confined program's temporary files and caches lie on its node's disk, and every error of a load counted as the program's.
- **Fix.** If the disk is full after a failed load, the fork server waits for room and starts again. Another error that a machine can cause, such as `EIO`, counts like a crash: it gets further tries, and then a second machine.
- **Test.** `test_a_disk_that_fills_while_the_program_loads_costs_only_time` in `tests/faults/test_confined_on_full_disks.py`.
