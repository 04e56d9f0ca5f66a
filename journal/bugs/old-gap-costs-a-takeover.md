# A result that was lost long ago made a takeover go back to its checkpoint

- **Found by** a model tester, by reading the code.
- **It showed** in a test of the rule alone. Saved steps would be simulated again, although all their pieces were there.
- **Cause.** Any gap in the folder counted, even one before the newest checkpoint, which going back does not fill.
- **Fix.** Such a gap is treated like a kept snapshot that is past mending.
- **Test.** `test_lost_results_send_a_job_back_only_if_that_makes_them_again`.
