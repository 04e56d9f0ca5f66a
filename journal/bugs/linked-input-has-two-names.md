# A linked input had two names

- **Found by** a model tester of the clients.
- **It showed** as the target's name inline, and the link's on the nodes.
- **Cause.** `input_file` resolved the link, and the bundle did not.
- **Fix.** While a program's file loads, it returns the link's name, as nodes always did. A script that makes a `Program` object still gets the target's name.
- **Tried in vain.** Giving a script the link too made every program of a sweep read the last target, if the sweep repointed the link. A model tester of that fix showed it, and it was undone.
- **Test.** `tests/client/test_inline_and_on_nodes.py`.
