# A healed node's wait left no time for a gang's launch and replay

- **Found by** the simulation (`--gangs --healing`, seed 3000319), and by a search for what made a script take 41 s to resume on crowded CPUs.
- **It showed** as 15 s of waiting for the end of a step while the gang was in a long replay, which the recovery then began again. A gang that is slow to launch also served a probation of 12 s first.
- **Cause.** The leader reckoned with the length of a usual step alone.
- **Fix.** It reckons with the first step of an attempt, if that is longer, since it has the launch and the replay. It does not wait for the end of one that is overdue. The wait and the steps must fit into 21 s instead of 22 s.
- **Not reproduced.** The script's 41 s. On a crowded CPU its launch took 4 s, and it resumed within 12 s unless it had a probation.
- **Cost.** A node that returns during such a step costs that step.
- **Tests.** `test_a_gang_that_is_slow_to_launch_skips_a_probation` and the next in `tests/simulation/test_returning_in_time.py`.
