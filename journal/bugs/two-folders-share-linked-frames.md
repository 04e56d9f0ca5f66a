# Two runs whose `frames/` led to one place overwrote each other

- **Found by** a model tester of the clients.
- **It showed** as one run's frames in both folders, and exit 0 for both, when they were started together.
- **Cause.** A folder may claim a linked place that has no files yet, and the earlier claimant never looked again.
- **Fix.** The owner is checked before each write of files or a snapshot. The run that lost the place stops and says so, and its results stay on the nodes. It costs two small reads for each batch in a linked folder.
- **Test.** `test_of_two_folders_that_begin_with_the_same_links_only_one_writes` in `tests/client/test_local_folder_history.py`.
