# Two resets during one large copy rolled the run back

- **Found by** an independent test of the storage.
- **It showed** as a recovery and a healthy node set aside.
- **Cause.** The time in which a new link carried bytes counted as time in which the target was out of reach.
- **Fix.** A link that the target takes clears that time, up to ten times for one copy. Without a bound, a target that drops every offer would hold the run for good.
- **Test.** `test_a_slow_copy_outlives_two_resets` in `tests/vault/test_vault_links.py`.
- **Open.** Each try begins at the copy's first byte, and a single connection that loses all its packets still costs a recovery. `tests/vault/test_one_dead_connection.py` shows that, and is expected to fail.
