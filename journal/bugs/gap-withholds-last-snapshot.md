# A gap withheld the last snapshot

**Found by** a model tester of the clients.

**How it showed.** `fetch` said that everything else was in the folder, without the final state.

**Cause.** It raised for the gap before it fetched the snapshot.

**Fix.** The snapshot comes first, and also before the summary.

**Test.** `test_the_last_snapshot_is_checked_and_fetched_again_even_past_a_loss` in `tests/client/test_fetching_truly.py`.
