# A parameter named `step` was missing from `sweep.csv`

**Found by** an independent test of the clients.

**How it showed.** The column had the steps' numbers.

**Cause.** The row's own `step` and `member` shared names with the parameters.

**Fix.** Such a parameter's column is `parameter.NAME`.

**Test.** `test_values_and_libraries_settings_arrive_as_they_are` in `tests/client/test_what_a_sweep_runs.py`.
