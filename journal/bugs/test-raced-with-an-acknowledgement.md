# A test raced with TCP's acknowledgement

**Found by** a full run of the tests on a crowded machine.

**How it showed.** `test_a_connection_outlives_a_generation` counted two connections, and expects one.

**Cause.** A link takes no spare connection with unacknowledged bytes. The test began the next link at once, at times before the 38 bytes that end the last one were acknowledged.

**Fix.** The test waits for that acknowledgement, and still demands one connection.

**Test.** That one, in `tests/net/test_lasting_links.py`. With six copies on one core, it failed 6 times in 141 before the fix.
