# Tasks that were kept for a sample never reached a healed node

- **Found by** the simulation (`--storage`, seed 3000839).
- **It showed** as no analysis on the node for 36 s, although every owner knew that it wanted a task.
- **Cause.** The task that a sample awaits stays at home. A task that is too long to compare costs its sample nothing, so every step had a sample. With one such task on each node, none could be shipped.
- **Fix.** Such a task may go to a node that has just come back. The sample awaits the next one.
- **Test.** `test_tasks_that_are_sampled_in_every_step_still_go_to_a_healed_node` in `tests/simulation/test_long_tasks_and_heals.py`.
