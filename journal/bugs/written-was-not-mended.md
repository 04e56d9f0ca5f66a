# A fetch deleted files of `written/`, or failed there for good

**Found by** independent tests of the clients and the operator's tools.

**How it showed.** Going on from a checkpoint deleted later steps' files. A filled gap, or a name of 250 bytes, failed every fetch. A follower overwrote a user's edit.

**Cause.** Superseded steps left no `written/`, the list of names missed a renamed file, and drafts had longer names than their files.

**Fix.** Those files move to `superseded/`, drafts have one short name, each file's size and time are recorded, and `verify` checks the folder.

**Cost.** `applied.json` has format 2.

**Tests.** `tests/gang/test_saved_folder.py`.
