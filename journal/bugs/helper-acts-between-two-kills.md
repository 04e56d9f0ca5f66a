# A rank's helper could act between its rank's kill and its own

- **Found by** `test_a_filter_whose_messages_are_captured_finishes_too`, which is expected to fail, and passed once on crowded CPUs.
- **Cause.** A stop killed a rank and then its helpers, one by one. A helper saw the end of its input in between, and wrote its file. A calculator could so have written for a step that is computed again.
- **Fix.** All are stopped before the first is killed. That test's helper now also needs 10 s to finish, so that no race can let it pass.
- **Test.** `test_no_helper_outlives_its_rank_for_a_moment` in `tests/gang/test_ends_of_ranks.py`, which slows the signals down.
