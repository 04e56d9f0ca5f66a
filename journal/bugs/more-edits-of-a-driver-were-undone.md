# Five more edits of a driver were undone

- **Found by** an independent test of the drivers' new state.
- **It showed** for a class within `main`, a function called at the top, another function in a variable, a constant read through `globals()`, and a function below a cache. A logged number of steps refused an extension.
- **Cause.** Class bodies and the functions that a call reaches were not compared. The first and the last came with the new design.
- **Fix.** All are compared. A call that only logs does not count.
- **Test.** `tests/apps/drivers/test_edits_of_drivers.py`, but for `globals()` and the logged number, which only the finder's scripts have shown.
