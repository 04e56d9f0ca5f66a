# A linked input had two names

- **Found by** a model tester of the clients.
- **It showed** as the target's name inline, and the link's on the nodes.
- **Cause.** `input_file` resolved the link, and the bundle did not.
- **Fix.** It returns the link's name, as nodes always did, in a program's file and in a script that makes a `Program` object. It costs nothing.
- **Test.** `tests/client/test_inline_and_on_nodes.py`.
