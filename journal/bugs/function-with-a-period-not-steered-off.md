# A function with a period could not be steered off

- **Found by** an independent test of `[analysis] every`.
- **It showed** as "analysis.every has 'count', but takes ..." for `steer measure=[]`.
- **Cause.** `every` changes key by key, so no change could remove the run file's entry, which then named no function.
- **Fix.** A change that drops a function also drops its period.
- **Test.** `test_a_function_with_a_period_can_be_steered_off` in `tests/apps/analysis/test_periods.py`.
