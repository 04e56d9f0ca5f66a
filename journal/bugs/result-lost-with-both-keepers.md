# A saved step's result was lost with both keepers

- **Found by** a test on real processes in which both keepers lost their disks. 0.9.0 and 0.9.1 have it.
- **It shows** as a step that `fetch` calls gone, although each piece of its snapshot had a copy at the crash.
- **Cause.** The leader published a result that the keepers had stored just before they died, and so let the other nodes delete its snapshot. The keepers shared no piece, so the run went on.
- **Fix.** [A result also lies on both holders of its step's partition 0.](../keeping-results.md#where-a-new-result-goes)
- **Test.** `tests/simulation/test_kept_results.py`, and `test_both_keepers_lose_their_disks_and_the_results_of_live_snapshots_are_left` on real processes.
