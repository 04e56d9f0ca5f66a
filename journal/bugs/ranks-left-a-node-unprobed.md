# Ranks left a wrong node before any probe had tried it

**Found by** a test on real processes, which failed once on a crowded machine.

**How it showed.** A node spoilt step 3 of a gang, and computed no later step. No step was in doubt.

**Cause.** Ranks are probed when they start, by the clock, and after the run's last step. A move could take them off a node in between, and they could not know which step was their last there.

**Fix.** A move that leaves a node without ranks is announced one step earlier, and the step before it has a probe.

**Test.** `test_ranks_are_probed_before_they_leave_a_node` in `tests/simulation/test_doubts.py`.

**Cost.** Such a move takes one step more.
