# Steps that were computed again took the user's files in whole/ with them

**Found by** an independent test of the operator's tools.

**How it showed.** They went to `superseded/`, which the manual says may be deleted. `whole/` may be a link to a folder of the user's.

**Cause.** Everything in that folder was moved.

**Fix.** Only the files that the folder's lines name are.

**Open.** A file of the user's in `frames/` or `files/` is still moved if its name ends in a later step's number, as in `mine-000120.png`. A crash leaves files of ours that no line names, and they look the same.

**Test.** `test_steps_that_are_computed_again_leave_it` in `tests/client/test_whole_files.py`.
