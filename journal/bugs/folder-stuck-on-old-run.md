# A folder's page stayed on a run that was gone

- **Found by** a model tester of the dashboard.
- **It showed** as "There is no run" after the folder was written anew, and as "No controller leads" beside a leader.
- **Cause.** The page took a leader as the sign that it showed a cluster.
- **Fix.** The server says whether it shows a folder. It costs nothing.
- **Test.** `test_a_folders_page_turns_to_its_new_run_while_a_leader_answers` in `tests/dashboard/test_the_page_over_time.py`.
