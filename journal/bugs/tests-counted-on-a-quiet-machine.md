# More tests counted on a quiet machine

- **Found by** a review of the tests, and by running them on crowded CPUs and a file system that is frozen for up to 7 s.
- **It showed** in `test_a_run_that_needs_most_of_a_node_goes_on_when_others_join_it`, which waited in vain for a refusal of memory. The others were not seen to fail.
- **Cause.** That run had rightly gone on with the other node's memory. In `test_the_status_says_why_the_simulation_waits`, the disk and the task's own sleep competed with the cause that was planted. `test_forked_workers.py` counted on a sleep to keep a worker busy. The vault's tests went on before a stopped process stood still, and wrote whole files back under a running vault. Property tests drew new examples in each run.
- **Fix.** The first also accepts that outcome. The second keeps its files in memory, and its analysis is longer and counts as work. The others wait for their condition, change single bytes, or are seeded.
- **Tried in vain.** A longer `time.sleep` in the analysis made "blocked tasks" the verdict.
- **Test.** `tests/sharing`, `tests/vault` and `tests/worker`, under those conditions.
