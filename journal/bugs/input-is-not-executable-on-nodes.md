# An executable input was not executable on the nodes

- **Found by** a model tester of the clients.
- **It showed** as a `PermissionError` there, for a program that ran inline.
- **Cause.** The bundle kept no mode, although the vault honours one.
- **Fix.** Executable inputs are marked. Other bundles keep their bytes.
- **Test.** `tests/client/test_inline_and_on_nodes.py`.
