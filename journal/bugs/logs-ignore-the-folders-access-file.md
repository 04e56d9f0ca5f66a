# `logs`, `trace` and `costs` ignored a folder's access file

- **Found by** a model tester of the clients.
- **It showed** as "there is no access file" for a folder whose `status` worked.
- **Cause.** Only `status` read the path that the folder remembers.
- **Fix.** These three read it too.
- **Test.** `tests/client/test_shared_cluster.py`.
