# `--allow-gaps` did not get past frozen homes

**Found by** a model tester of the clients.

**How it showed.** It failed after 38 s, and blamed the healthy keepers.

**Cause.** A keeper held earlier results in its buffer while it asked the silent homes, and the client's patience ended before its first search for a gap.

**Fix.** The keeper sends what it has first, and the client counts a slow round towards the wait before a search.

**Test.** `test_frozen_homes_are_passed_on_request` in `tests/client/test_gaps.py`.
