# Ranks that started again had forgotten that they had left, or were idle

**Found by** an independent test of gangs, and a review of the design.

**How it showed.** Ranks left `main` on an event in step 7. After Ctrl-C and the same command the run had 20 steps, not 8. With `is_idle` it had 9.
`all_are_idle` was false in every replay.

**Cause.** Both facts lived only in the agent's memory.

**Fix.** The step's pieces carry two marks. Ranks take `is_idle` from theirs, and replays get the true `all_are_idle`. If all pieces say that their ranks have left, none is started.
That mark has the run's `steps`, and a higher number lifts it, as for a run whose analysis has asked for the end. So leaving because the steps ran out is no end.

**Tests.** `test_idle_ranks_stay_idle` and `test_ranks_that_have_left_go_on_only_with_more_steps` in `tests/gang/test_restarts.py`.

**Cost.** Two optional empty blocks in a gang's pieces. Pieces without them read as before.
