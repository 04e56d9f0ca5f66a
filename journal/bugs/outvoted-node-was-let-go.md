# A node that had been outvoted 13 times was let go

- **Found by** the project's own tests, when a change moved the simulation's random draws.
- **It showed** with long tasks. A returning node computed wrong numbers, and was being compared on a shipped task. The task's owner lost patience, ran it itself, and saved the step. The node was not found out in 900 s.
- **Cause.** Nodes dropped every rerun of a saved step, so the comparison ended without a verdict. It counted as that node's sample all the same.
- **Fix.** A comparison's reruns outlast their step.
- **Test.** `test_and_is_found_out_before_anything_that_it_computed_is_saved` in `tests/simulation/test_long_tasks_and_heals.py`.
