# A sweep whose file was edited ran two programs

**Found by** an independent test of the clients.

**How it showed.** Later members ran the edited file, and the command exited with 0.

**Cause.** Each member read the files at its turn, and nothing compared them.

**Fix.** The sweep remembers each file's digest, and a member that finds another fails before it runs.

A frozen copy would be kinder, but which files a member reads depends on its values, and they may have absolute paths.

**Test.** `test_no_member_runs_a_file_that_was_edited_meanwhile` in `tests/client/test_what_a_sweep_runs.py`.
