# `fetch` gave up on a slow download

- **Found by** a model tester of the clients.
- **It showed** as an old error, 20 s after a brief outage, while a large result was arriving.
- **Cause.** The trouble was forgotten only once a whole result had come, and the patience ran meanwhile.
- **Fix.** Only a try that fails after the patience ends the fetch. With frozen nodes, it gives up one round of tries later.
- **Test.** `tests/client/test_feed.py`.
