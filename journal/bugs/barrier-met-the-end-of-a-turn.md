# A program's barrier was answered by a rank that had left

- **Found by** a test that failed now and then, and had been changed to wait for a message instead.
- **It showed** as a run that blamed the waiting rank for leaving.
- **Cause.** The two barriers that end a turn were on `MPI_COMM_WORLD`, where one met the program's. The waiting rank then went on, and left too.
- **Fix.** They have their own communicator.
- **Test.** `test_but_it_may_not_wait_for_one_that_has_left` in `tests/gang/test_ends_of_ranks.py`, which also checks that the wait never returns.
