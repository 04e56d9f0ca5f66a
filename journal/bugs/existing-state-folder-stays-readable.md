# An existing state folder stayed readable

**Found by** a model tester of the clients.

**How it showed.** Other accounts could read the ledger and the logs.

**Cause.** The mode was set only when the folder was made.

**Fix.** A launcher takes the rights of group and others from the folder that it claims.

**Test.** `test_a_state_folder_that_existed_becomes_private` in `tests/client/test_fetching_truly.py`.
