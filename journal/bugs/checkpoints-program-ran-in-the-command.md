# `submit --from` ran another user's code in the operator's command

- **Found by** an independent test of the clients.
- **It showed** as a program that could list the cluster's keys, if its run had been steered.
- **Cause.** Steering is checked by loading the program, also where the run had already had those changes.
- **Fix.** A checkpoint's own program is loaded only for changes that neither it, nor its run's record or `run.json`, has. If the cluster knows the run as another user's, those are refused.
- **Limit.** A checkpoint does not name its user, and the new run is the submitter's. So a later `steer` asks for no `--trust`.
- **Test.** `test_a_checkpoint_goes_on_with_a_change_that_its_folder_has_not_seen` in `tests/client/test_going_on.py`.
