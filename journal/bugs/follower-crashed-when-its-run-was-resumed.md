# `fetch --follow` crashed when its run was resumed

**Found by** an independent test of the core.

**How it showed.** With a `DecodeError`, for any program with a `readout`.

**Cause.** Each fetch begins with an empty line, which was decoded as a new result.

**Fix.** The readout keeps its numbers until there is a line.

**Test.** `test_a_follower_that_fetches_again_keeps_its_numbers` in `tests/client/test_readout.py`.
