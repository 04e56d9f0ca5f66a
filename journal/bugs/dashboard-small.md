# Three small untruths on the dashboard

- **Found by** a model tester of the dashboard.
- **It showed** as a slider that fell back to step 0 after the tab was hidden, a count of 250 for 300 numbers, and "policy auto" for a killed run with another policy.
- **Cause.** The slider's range was empty for a moment. Names beyond 250 are not tracked. A missing summary gave the default.
- **Fix.** The page remembers where the slider was put, says "over", and names no policy that it does not know. It costs nothing.
- **Test.** `test_the_slider_stays_where_it_was_put_while_the_server_reads_anew` in `tests/dashboard/test_the_page_over_time.py`, and `test_the_page_claims_no_count_or_policy_that_it_does_not_know` in `tests/dashboard/test_plots_and_images.py`.
