# A copy of an output folder overwrote the original's frames

- **Found by** a model tester of the clients.
- **It showed** when `frames/` was a link to another disk, as damage that `verify` found in the original.
- **Cause.** The copy had the same link, and nothing said whose files it led to.
- **Fix.** Whoever opens the folder for writing notes its inode and path behind each link. A folder that has neither is refused. One that was moved to another file system looks the same, and its user must delete the note.
- **Test.** `tests/client/test_linked_files.py`.
