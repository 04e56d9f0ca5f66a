# With long tasks in both programs, a heal's first result can be late

**Found by** an independent record under faults, in which it took 31 to 41 s. It is still open.

**How it shows.** Four nodes of two cores have a partition each, with one simulation task of 14 s and one analysis task of 12 s. In the simulation, the first result after a heal once took 53 s.
Among 180 heals with analysis tasks of 0.5 to 12 s, two were late, by under a second. Both had tasks of 11 s.

**Cause.** The lost partition's step takes its simulation and then its analysis, 26 s in all, so 4 s are left for everything else. In the case of 53 s:

| Seconds | What the result waited for |
|---|---|
| 7 | A core of the partition's new owner, for the brief tasks before the long one. All ran tasks from before the fault. |
| 27 | The simulation on the healed node, and the analysis on the owner. |
| 19 | The comparison of that analysis, on a node that was busy. Routine samples are put off for only 30 s. |

**Not tried.** To put samples off for longer would leave 34 s. To end running tasks for the brief ones is a new rule of the scheduler, and such rules have caused most regressions here.

**Test.** `test_a_result_comes_in_time_if_both_programs_have_long_tasks_on_all_cores` in `tests/simulation/test_long_tasks_and_heals.py` is expected to fail.
