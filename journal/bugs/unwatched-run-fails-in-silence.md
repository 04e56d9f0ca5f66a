# A script's run failed in silence

- **Found by** a model tester of the clients.
- **It showed** as no word at all, if the run failed before a script that never asked had ended.
- **Cause.** The error was printed only if the main thread was gone already.
- **Fix.** An error that nobody was given is printed at exit. The exit code stays the script's own: call `wait()` to make it count.
- **Test.** `tests/client/test_inline_and_on_nodes.py`.
