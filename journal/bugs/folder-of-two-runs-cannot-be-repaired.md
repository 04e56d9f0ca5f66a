# The advised repair stranded a folder that two runs had filled

- **Found by** an independent test of the clients.
- **It showed** as a refusal of both runs, after the lines from a damaged step on were removed.
- **Cause.** Only a run from a checkpoint could take over another run's folder.
- **Fix.** A folder that ends before its own run began takes any run whose hash at that step is the folder's. An emptied folder no longer moves its first step in silence.
- **Test.** `test_a_folder_of_two_runs_is_repaired_by_fetching_both` in `tests/client/test_checkpoints.py`.
