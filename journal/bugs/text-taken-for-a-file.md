# A published text was taken for a file

- **Found by** a model tester of the clients.
- **It showed** as bytes from `lockstep.run`, for a text that named an earlier step's file.
- **Cause.** Any file that existed counted.
- **Fix.** Only those in the step's own seal do.
- **Test.** `tests/client/test_inline_and_on_nodes.py`.
