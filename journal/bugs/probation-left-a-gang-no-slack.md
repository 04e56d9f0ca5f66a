# A probation of 12 s and a step of 15 s left a gang no slack

**Found by** an independent test of the core, which saw 29.8 s.

**How it showed.** A node that was cut off for a second time waited 12 s, and the gang then began its step again.

**Cause.** The cap on a relapse did not look at the length of a step.

**Fix.** A gang skips any probation that does not fit into 22 s with its step. Only a node that has twice gone again before it had ended a step gets the 12 s, since the gang would otherwise never end one. A node that has loaded for over 15 s waits for a saved step.

**Test.** `test_a_second_probation_leaves_a_gang_with_steps_of_15_s_some_slack` in `tests/simulation/test_returning_in_time.py`.

**Cost.** A flapping node costs a gang with long steps one more rollback.
