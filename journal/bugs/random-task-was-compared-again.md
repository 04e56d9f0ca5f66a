# A long random task was run four times after every restart

**Found by** seed 903905 of `--healing --gangs`.

**How it showed.** After all nodes had restarted, the next result took 31 s. A random task of 8 s was run three more times, in turn, while its step was held.

**Cause.** Each process found out anew that the task is random.

**Fix.** The record keeps the names of up to 32 such tasks of over 1 s, until the program changes. A run's first step still pays for finding them.

**Test.** `test_a_gang_goes_on_in_time_after_a_burst_of_faults` in `tests/simulation/test_returning_in_time.py`.
