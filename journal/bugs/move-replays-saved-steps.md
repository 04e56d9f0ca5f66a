# A gang with `replay=True` repeated saved steps when it moved

- **Found by** a review of the first promise.
- **It showed** in a drain without any fault, which simulated six saved steps again.
- **Cause.** The new ranks began at the last state, however old.
- **Fix.** The step before a move wants a state.
- **Test.** `test_a_drain_repeats_no_saved_step` in `tests/simulation/test_gangs.py`.
- **When it spread,** it still replayed. A move could be decided after that step had begun, and the recovery for a node's return took any saved step.
  Now every move is placed a step later. While a node waits for its ranks, every step wants a state, and the recovery waits for one. The two tests after that one show it.
- **Cost.** A gang's move comes one step later.
- **Limit.** P5 goes first. With steps of 6.5 to 8 s, there may be no time to wait for a second one, and one step is replayed.
