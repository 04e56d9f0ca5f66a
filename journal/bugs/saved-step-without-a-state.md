# A gang's saved step had no state, and the run could not go on

**Found by** an independent test of gangs, and one of scripts.

**How it showed.** With default settings, one Ctrl-C ended a run for good if its ranks drew random numbers after their first steps, or if the program then saved one more value.
A stopped or failed script with charges could not be exported.

**Cause.** After a trial of two steps, a large state was saved only every 8 s. The steps between had to be replayed, byte for byte.

**Fix.** Every step saves a state, unless the program says `replay=True`. Scripts do not. Stored steps without a state are still replayed, and such a replay may now save further values.
A replay that differs names changed code as a cause, and both ways on.

**Tests.** `tests/gang/test_restarts.py`: `test_by_default_every_step_has_a_state` and `test_a_replay_may_save_further_values`.

**Cost.** About 3 s a step for each GB of a node's state. [The earlier measurement](../gang-state.md) of this very switch, with 50 MB a rank and steps of 0.55 s, has an efficiency of 0.70 in place of 0.83.
ReaxFF's steps of 2.4 s took 2.8 s. Longer steps win that back.
