# A run from a checkpoint lost a confirmed change, or kept one that its file lacked

- **Found by** an independent test of the clients.
- **It showed** as other settings than the user had given, with exit status 0.
- **Cause.** `submit --from --out` read later changes only from the folder, which a `steer` by the run's id does not reach. And a file of `--steering` could be any start of the checkpoint's list.
- **Fix.** The folder first gets the changes in its run's record. A shorter file is refused.
- **Test.** `test_a_checkpoint_goes_on_with_a_change_that_its_folder_has_not_seen` in `tests/client/test_going_on.py`.
