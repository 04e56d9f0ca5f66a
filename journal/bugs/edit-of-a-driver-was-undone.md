# A resume undid an edit of a driver

- **Found by** an independent test of drivers and gangs, and a user's trial.
- **It showed** as 300 K after an edit to 500 K, of a default, a list, a settings object, a Numba function or a comparison.
- **Cause.** Only some instructions and plain values that `main` itself named were compared, and all else was restored.
- **Fix.** Every variable, and every instruction that the set-up runs, is compared. Constants and functions take effect, and [all else is refused](../a-drivers-state.md#edits).
- **Test.** `tests/apps/drivers/test_edits_of_drivers.py`.
