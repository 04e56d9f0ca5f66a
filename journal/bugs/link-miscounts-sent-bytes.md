# A link's `send` returned 0 after it had moved bytes

**Found by** an independent test of gangs.

**How it showed.** Sending the rest of a `bytearray` failed with "bad write retry".

**Cause.** By default OpenSSL reports a write only once all of it has gone, and wants the same address in the next call.

**Fix.** `send` asks for partial writes from any address. `md`'s compiled code keeps the default.

**Test.** `test_the_rest_of_a_message_may_lie_elsewhere` in `tests/gang/test_rank_links.py`.
