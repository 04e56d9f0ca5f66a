# A healed node did nothing for over 30 s

**Found by** a model tester of the core.

**How it showed.** With wide tasks and steps of 14 s, a healed node finished its first simulation task after 35 s. With ordinary tasks, a result could come 32 s after a heal.

**Cause.** A wide task was never shipped, so the node waited two steps for a partition. And analysis that began to be kept back, just after a recovery, doubled one gap between results.

**Fix.** A node that is due a partition is given a wide task too. A step waits for its analysis at most 3 s longer than the step before did.

**Test.** The last two tests of `tests/simulation/test_long_steps.py`.
