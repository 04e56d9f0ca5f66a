# A failure of the program pardoned a node's wrong numbers

**Found by** a review of the code.

**How it showed.** A node was barred for a failing task and then outvoted. When the task failed elsewhere too, its whole case was dropped.

**Cause.** Both are one case, by node and run.

**Fix.** `Retrials._acquit` leaves a grave case.

**Test.** `test_a_program_that_fails_everywhere_does_not_excuse_a_node_s_wrong_numbers` in `tests/simulation/test_doubts.py`.
