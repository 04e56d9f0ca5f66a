# One damaged line hid half of the results

- **Found by** a model tester of the dashboard.
- **It showed** as 462 of 930 steps.
- **Cause.** The search by bisection took a damaged line for step 0.
- **Fix.** It goes on to the next sound line. It costs nothing.
- **Test.** `test_a_damaged_line_hides_no_other` in `tests/client/test_reading_lines.py`.
