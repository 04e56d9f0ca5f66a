# A process pool kept an output folder locked

- **Found by** a model tester of the clients.
- **It showed** as `another Lockstep process is writing` for the next run in that folder.
- **Cause.** A forked child shares its parent's open files, and so their locks.
- **Fix.** A forked child gives up the locks of output, data and checkpoint folders at once. It costs nothing.
- **Test.** `test_a_forked_child_does_not_keep_the_folder_locked` in `tests/client/test_folders_at_rest.py`.
