# The dashboard took `None` for NaN

- **It showed** as an all-red plot for a number that is published in one step of ten. "Compare" also painted another run's NaN over a healthy plot, and left out curves.
- **Cause.** `results.jsonl` stored both as `null`.
- **Fix.** See [the design](../none-and-nan.md). Only the chosen run's NaNs are painted.
- **Test.** `test_none_is_no_nan_and_hides_none` in `tests/dashboard/test_values_that_come_and_go.py`, and `tests/client/test_none_and_nan.py`.
