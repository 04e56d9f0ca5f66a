# The dashboard took results back while no controller led

- **Found by** a model tester of the dashboard.
- **It showed** as a lower count of published steps, and emptied plots.
- **Cause.** Once its own link was quiet, a run took the status of the last survey, however old.
- **Fix.** It takes only a survey that was asked for after the link fell quiet. It costs nothing.
- **Test.** `test_an_old_survey_takes_no_result_back` in `tests/dashboard/test_the_page_over_time.py`.
