# The pace after a resume was far off

- **Found by** a model tester of the dashboard.
- **It showed** as 0.0037 s for a step of 1 s.
- **Cause.** It compared times from before and after the run's clock had started again.
- **Fix.** Steps from before a resume lose their times. It costs nothing.
- **Test.** `test_the_pace_after_a_resume_is_the_new_one` in `tests/dashboard/test_the_page_over_time.py`.
