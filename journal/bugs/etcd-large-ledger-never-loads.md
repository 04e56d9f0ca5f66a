# No new leader could load a large ledger

- **Found by** a model tester of the services.
- **It showed** with about 170 MB in etcd: after the leader died, every controller stayed a standby.
- **Cause.** The ledger was read with one request, which had 3 s.
- **Fix.** It is read in pages of 32 keys, each with its own timeout. Pages cannot share a revision, and need not: only the holder of the term writes what it loads. It costs a round trip for each 32 keys at a change of leader.
- **Test.** `test_a_large_ledger_is_read_in_small_answers` in `tests/ledger/test_etcd_faults.py`.
