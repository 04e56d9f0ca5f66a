# `frames/` could not be a link to another disk

**Found by** a model tester of the clients.

**How it showed.** The fetch failed at its first file.

**Cause.** Drafts were renamed from `.lockstep/`, which no rename can do across file systems.

**Fix.** For a linked or mounted folder, the draft is a hidden file in that folder.

**Test.** `test_files_may_be_linked_to_another_disk` in `tests/client/test_local_folder_history.py`.
