# `logs` was empty for a local run

**Found by** a model tester of the clients.

**How it showed.** It printed nothing while the run was under way, or after a kill.

**Cause.** It read only the copy that an orderly stop makes.

**Fix.** It reads the nodes' folders while they exist.

**Test.** `test_logs_of_a_run_that_is_under_way_or_was_killed` in `tests/client/test_local_folder_history.py`.
