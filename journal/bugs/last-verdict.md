# A finished run was given the verdict on its last steps

- **Found by** a model tester of the dashboard.
- **It showed** as "analysis-bound" where `summary.json` said simulation-bound.
- **Cause.** The leader keeps only its latest verdict, and the page showed it without saying so.
- **Fix.** A folder's page takes the summary's verdict, and each is labelled as what it is. It costs nothing.
- **Test.** `test_a_last_verdict_is_not_given_for_the_whole_run` in `tests/dashboard/test_the_page_over_time.py`.
