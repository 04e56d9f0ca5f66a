# A `repeat` deadlocked once blocks took a quarter of the memory

- **Found by** a model tester of researchers' programs.
- **It showed** as "the program cannot go on" in plain diffusion on a ring.
- **Cause.** A giver was held for the count of boxes at its address, among them empty ones that readers had opened ahead of it.
- **Fix.** Only boxes with a block count. With short memory, it costs a look at each box in each turn.
- **Test.** `test_a_giver_that_lags_is_not_held_for_its_readers` in `tests/board/test_flow_control.py`.
