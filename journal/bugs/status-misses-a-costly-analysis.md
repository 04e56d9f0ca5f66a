# The status missed a costly analysis

- **Found by** a user's trial, which steered `dislocations` into a run.
- **It showed** as "waiting ranks ... no one change would gain much", while dropping that key made the run four times as fast.
- **Cause.** The verdict looked only at lost time. The analysis's own time counts as useful, so it was named only above an efficiency of 0.8.
- **Fix.** Where the largest loss has no remedy, the verdict says what a cheaper analysis would gain. "No one change" needs that to be under a tenth too.
- **Test.** `test_a_costly_analysis_is_named_where_the_lost_time_has_no_remedy` in `tests/sharing/test_breakdown.py`.
