# A long random task was run four times after every restart

**Found by** seed 903905 of `--healing --gangs`.

**How it showed.** After all nodes had restarted, the next result took 31 s. A random task of 8 s was run three more times, in turn, while its step was held.

**Cause.** Each process found out anew that the task is random.

**Fix.** The record keeps the names of up to 32 such tasks of over 1 s, until the program changes. A run's first step still pays for finding them.

**Test.** `test_a_gang_with_a_long_random_task_goes_on_in_time_after_all_nodes_restart` in `tests/simulation/test_returning_in_time.py`.

## Its first step

**How it showed.** A check of a Slurm takeover with random tasks of 240 s had not begun its second run after 20 minutes.

**Cause.** The takeover's pause takes four steps, and the first of them ran each task three times. The share of 1% was reckoned from the run's whole length. With five machines, each task ran five times.

**Fix.** A task of over 30 s is not compared while its run is pausing, and the sample then vouches for nothing. Such a task also counts as random once three machines all differ. The check now passes unchanged, after 1,032 s.

**Cost.** Two nodes with different faults that meet among those three pass for a random task. Shorter tasks still get five votes.

**Open.** Three runs remain, one more than a deterministic task has. Two cannot tell a random task from a wrong node. Pooling the pairs of all nodes would take two nodes with one bad library for randomness, and not holding the step would save a wrong one.

**Tests.** The last three of `tests/simulation/test_open_delays.py`, of which one is expected to fail.
