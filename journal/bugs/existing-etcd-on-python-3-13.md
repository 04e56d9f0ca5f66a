# Python 3.13 refused an existing etcd with an ordinary root certificate

- **Found by** a model tester of the services.
- **It showed** as a cluster in which no controller led.
- **Cause.** From 3.13 on, `ssl.create_default_context` demands a key usage in the root.
- **Fix.** The context is made by hand, as for Lockstep's own links. It still checks the chain and the name, and costs nothing.
- **Test.** `test_a_root_without_a_key_usage_is_accepted_on_every_python` in `tests/ledger/test_ledger_contract.py`.
