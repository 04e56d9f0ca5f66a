# A large result on a slow disk could not be read

- **Found by** a reading of the client's and the relay's time limits.
- **It showed** as a reader that timed out at every store, with a test's disk that holds its reads back.
- **Cause.** A vault read a whole copy in silence to check it, before it sent the first byte. Readers wait for 7 s, and relays for 5 s.
- **Fix.** A copy of over 8 MiB is sent while it is read. If it is bad, the link ends, and the next request is refused in order. Readers check every copy anyway. More patience was the other idea, but it would delay passing a frozen store.
- **Test.** `test_a_large_result_begins_to_arrive_before_the_disk_has_read_it_all` in `tests/vault/test_vault_disk_faults.py`.
