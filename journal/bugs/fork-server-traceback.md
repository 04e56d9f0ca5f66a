# An interrupt during the load printed a fork server's traceback

- **Found by** a model tester.
- **It showed** as a traceback after Ctrl-C.
- **Cause.** The server wrote to a socket that its agent had closed.
- **Fix.** It ends quietly then, as a worker does.
- **Test.** `tests/worker/test_abandoned_server.py`.
