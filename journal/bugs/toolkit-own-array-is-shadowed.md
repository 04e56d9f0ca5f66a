# An own array named `energy` was replaced by other numbers

- **Found by** a model tester of the clients.
- **It showed** as NaN in a dump, with exit 0.
- **Cause.** The analysis's own names came first.
- **Fix.** Such a name is ambiguous, and is refused while the program loads. It costs nothing.
- **Test.** `test_an_array_that_the_analysis_would_hide_is_refused` in `tests/apps/analysis/test_toolkit.py`.
