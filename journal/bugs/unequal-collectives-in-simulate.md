# Unequal collective calls in `simulate` paired up wrongly

- **Found by** a model tester of researchers' programs.
- **It showed** as a timestep of 300 on three partitions, with exit 0.
- **Cause.** Only the last reduction of an analysis named the count of calls.
- **Fix.** Every collective address names that count, so partitions that differ never pair up, and the run stops with the documented error. It needs no further message.
- **Test.** `test_unequal_collective_calls_never_pair_up` in `tests/model/test_model_mistakes.py`.
