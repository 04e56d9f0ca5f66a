# NumPy's integers were not taken as counts

- **Found by** a model tester of the clients.
- **It showed** as a bare `TypeError` for `nodes=`, `cores=` and `start=`.
- **Cause.** They reached the encoder as they were.
- **Fix.** They go through `operator.index`.
- **Test.** `tests/client/test_inline_and_on_nodes.py`.
