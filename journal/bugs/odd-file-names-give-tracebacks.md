# Odd file names gave tracebacks

- **Found by** a model tester of the clients.
- **It showed** for an input named `~.txt`, and for names that are not UTF-8.
- **Cause.** `Path.expanduser` raises for an unknown user, and records hold only text.
- **Fix.** The first is read as a shell reads it. The second is refused by name, before the run begins.
- **Test.** `tests/client/test_inline_and_on_nodes.py`.
