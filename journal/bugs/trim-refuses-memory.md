# Returning free pages made tasks fail for lack of memory

- **Found by** a model tester of the data path.
- **It showed** as a `MemoryError` for 8 KB in a run that fits.
- **Cause.** Free extents count as used while their pages are returned, and tasks were judged by that figure.
- **Fix.** They are counted apart, and left out of the comparison. It costs one more lock for each extent.
- **Test.** `test_pages_that_are_being_returned_do_not_count_against_a_task` in `tests/board/test_board.py`.
