# The status of a folder did not name its gaps

- **Found by** a model tester, as a lead from the code.
- **It showed** as `finished`, with every step published, for a folder that lacked some.
- **Cause.** The status and the dashboard looked only at the last line.
- **Fix.** Both name the steps in `gaps.json`. It costs nothing.
- **Test.** `test_the_status_of_a_finished_run_names_the_folders_gaps` in `tests/client/test_folders_at_rest.py`.
