# A member of etcd on a slow disk was wiped again and again

- **Found by** a model tester of the services.
- **It showed** with 0.3 s for each fsync: the member was replaced every 9 s, and never served.
- **Cause.** The watch counted strikes from the start of etcd, which answers nobody until it has caught up.
- **Fix.** A strike now also needs that none of the member's files has changed since the last look. A member that is frozen or cannot follow writes nothing, so it is replaced as soon as before. A patience that doubles with each try was considered, but still wipes a slow member once or twice.
- **Test.** `test_a_member_that_is_slow_to_start_is_left_to_it` in `tests/ledger/test_etcd_faults.py`.
