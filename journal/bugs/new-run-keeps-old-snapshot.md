# A new run kept the old run's snapshot

**Found by** a model tester of the clients.

**How it showed.** In a folder without lines, `export` wrote the earlier run's atoms.

**Cause.** The old files stayed, and a snapshot counted as there if its name existed.

**Fix.** A run that takes a folder moves all files beyond the last line to `superseded/`. The last snapshot counts only if its digest and bytes are right, so each fetch of a stopped run reads it once.

**Test.** `test_a_new_run_moves_the_files_of_the_one_before_aside` in `tests/client/test_local_folder_history.py`.
