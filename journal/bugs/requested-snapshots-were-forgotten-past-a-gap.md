# Requested snapshots were forgotten past a gap

**Found by** an independent test of the clients.

**How it showed.** A result in a gap asked for 20 snapshots. After the gap was filled, `fetch` and `verify` exited with 0, and 8 were absent.

**Cause.** Earlier snapshots were fetched only when the asking line was appended.

**Fix.** Each fetch compares the run's record of requests with those that the folder has taken care of.

**Cost.** The first fetch into an earlier release's folder brings back requested snapshots that were deleted.

**Test.** `test_a_request_in_a_gap_still_brings_earlier_snapshots` in `tests/client/test_whole_or_not.py`.
