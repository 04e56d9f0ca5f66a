# Failed automatic checkpoints filled the shared folder

- **Found by** an independent test of the storage.
- **It showed** as 27 hidden drafts, after which no checkpoint had room.
- **Cause.** Only a success removed earlier drafts.
- **Fix.** Each node removes earlier drafts before it writes, and its own once the record no longer asks for it. A folder is renamed before it is removed, and the keeper renames a draft before it checks it. Plain removal was the first idea, but it could empty a draft that the keeper had just checked.
- **Test.** `test_checkpoints_that_fail_leave_no_drafts` in `tests/cluster/test_shared_checkpoints.py`.
