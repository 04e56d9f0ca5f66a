# Endless tasks kept all of a node's cores but one

- **Found by** a model fixer, from a tester's lead that a task which turns long keeps the core that it has borrowed.
- **It showed** in the simulation: beside seven hung tasks on eight cores, a new run got one core of its four for good.
- **Cause.** Turns began only if a run could start no task at all.
- **Fix.** They also begin if long tasks leave it under half of the cores that it owns and has tasks for. Above half, turns would cost the other run more than they give.
- **Test.** `test_endless_tasks_that_leave_one_core_do_not_keep_the_rest` in `tests/sharing/test_turns.py`.
