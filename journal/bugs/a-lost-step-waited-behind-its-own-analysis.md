# A lost step waited behind its own analysis

**Found by** the full CI, in the simulation.

**How it showed.** With tasks of 14 s and 12 s on four nodes, the first result after a heal took just over 30 s in 4 of 112 heals, one of them with bundled tasks.

**Cause.** The survivor that took over the lost partition had the overdue step's analysis on both its cores. Only tasks of later steps made way, so the unfolding of the lost simulation waited for 3 s or more, while the healed node had nothing to take. Another 26 s of work came after it.

**Fix.** While a healed node asks for work, that unfolding may also take the core of one analysis task, the youngest. That can be done again beside the simulation that the result still lacks. None of the 112 heals misses now.

**Cost.** A user's analysis task that has run for under 15 s may be repeated once more after a heal.

**Test.** `tests/simulation/test_long_tasks_and_heals.py::test_the_lost_step_does_not_wait_to_begin_behind_its_own_analysis`.
