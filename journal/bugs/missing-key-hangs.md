# A missing key hung the run behind a loop and a `split`

- **Found by** a model tester of researchers' programs.
- **It showed** as a run that stood still without the promised error.
- **Cause.** A cell learnt which import it waits for only when it was linked, and a loop's result learns that in the last turn.
- **Fix.** The key is passed on through the links that exist. It costs nothing.
- **Test.** `test_a_missing_key_is_named_through_a_loop_and_a_split` in `tests/board/test_board.py`.
