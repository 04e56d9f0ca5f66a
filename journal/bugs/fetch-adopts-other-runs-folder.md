# A run from a checkpoint took another run's folder

**Found by** a model tester of the clients.

**How it showed.** `fetch` and `checkpoint` of a branch exited with 0 and put its name over the first run's later lines. The tester of the operator's tools found it too, as checkpoint-keeps-other-runs-results.

**Cause.** Hashes were compared only if the folder ended at the run's last published step, and the folder was relabelled before any other comparison.

**Fix.** `histories.require_same` compares the folder's last hash with the run's before anything is written. A folder that is ahead of a new run cannot be compared, and is refused, even if the program is deterministic.

**Test.** `test_a_branch_does_not_take_the_folder_of_the_run_that_went_on` in `tests/client/test_fetching_truly.py`.
