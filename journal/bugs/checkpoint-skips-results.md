# `checkpoint` skipped the results

**Found by** a model tester of the clients.

**How it showed.** With another run's busy folder as `--out`, it succeeded and fetched nothing.

**Cause.** A busy folder's last step was taken as proof, whoever's it was.

**Fix.** Only a busy folder that names this run counts. Any other is refused after 5 s, before the run is paused.

**Test.** `test_a_checkpoint_refuses_the_busy_folder_of_another_run` in `tests/client/test_fetching_truly.py`.
