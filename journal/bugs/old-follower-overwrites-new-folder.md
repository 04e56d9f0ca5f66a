# The follower of a moved folder wrote into another

**Found by** a model tester of the clients.

**How it showed.** After `mv out out.old` and a new run in `out`, the first follower cut and replaced the new run's lines.

**Cause.** The lock went with the folder, and the writes went by path.

**Fix.** Before each write, the writer checks that the path still leads to its lock, and stops otherwise. That costs a few `stat` calls a batch. A move in the microseconds between a check and its write is not seen until the next check.

**Test.** `test_the_writer_of_a_moved_folder_leaves_the_one_in_its_place_alone` in `tests/client/test_local_folder_history.py`.
