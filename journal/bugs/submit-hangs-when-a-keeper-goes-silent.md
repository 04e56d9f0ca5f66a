# `submit` waited ten minutes for a frozen keeper

**Found by** a model tester of the clients.

**How it showed.** A keeper froze while it synced the program, and two healthy nodes stood by.

**Cause.** An upload waits up to 600 s for a disk, and the leader was asked only afterwards.

**Fix.** During a transfer the client asks the leader every 2 s, and breaks the link to a node that is silent. A checkpoint's download does so after 20 s of silence, which no test shows.

**Test.** `test_a_keeper_that_freezes_during_an_upload_is_replaced` in `tests/client/test_shared_cluster.py`.
