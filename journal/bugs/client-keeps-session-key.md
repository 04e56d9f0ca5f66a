# A client's upload never got a new session key

- **Found by** a model reading the project's own records.
- **It showed** in the manual only; it takes about 360 GiB on one link.
- **Cause.** Python's `ssl` renews a key only on request, and a vault renewed only its own.
- **Fix.** A vault asks for a new key after each 64 GiB that it reads.
- **Test.** `test_a_client_that_only_uploads_renews_its_key_too` in `tests/net/test_net_streams.py`.
