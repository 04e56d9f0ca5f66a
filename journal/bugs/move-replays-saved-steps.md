# A gang with `replay=True` repeated saved steps when it moved

- **Found by** a review of the first promise.
- **It showed** in a drain without any fault, which simulated six saved steps again.
- **Cause.** The new ranks began at the last state, however old.
- **Fix.** The step before a move wants a state.
- **Test.** `test_a_drain_repeats_no_saved_step` in `tests/simulation/test_gangs.py`.
- **Limit.** A gang spreads to a node that returns by a recovery, or by a move that may be decided after that step has begun. Both replay.
