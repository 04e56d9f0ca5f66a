# Only 32 names of tasks were compared

**Found by** an independent test of gangs and sick nodes.

**How it showed.** With 100 named stages before the task in question, a node that was wrong from the start spoilt all 50 steps, and `verify` passed.

**Cause.** The cap was meant for names that hold a step's number, and applied to the whole sample.

**Fix.** It applies only after a sample's first step.

**Test.** The first test of `tests/simulation/test_doubts.py`.

**Cost.** A sample of a step with many names costs up to that step again, and so comes less often.
