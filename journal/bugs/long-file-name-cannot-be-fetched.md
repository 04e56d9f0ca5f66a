# A long file name made a run impossible to fetch

**Found by** a model tester of the clients.

**How it showed.** With 82 Chinese letters in a published name, the run finished and every fetch failed.

**Cause.** The limit counted letters, and a file's name has at most 255 bytes.

**Fix.** Such a name is a `ProgramError` before the step is published. A run that has already published one can be read with `Run.results`.

**Test.** `test_a_name_that_no_file_can_have_is_refused_before_it_is_published` in `tests/client/test_local_folder_history.py`.
