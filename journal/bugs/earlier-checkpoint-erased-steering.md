# `submit --from --out` dropped a later change, and deleted its record

**Found by** an independent test of the clients.

**How it showed.** The new run was not steered, and `steering.json` was gone.

**Cause.** Only a Slurm job read the folder's file, and every fetch replaced it.

**Fix.** `submit` keeps the folder's later changes, and says so. A file with changes that the run lacks goes to `superseded/`, and steps that are moved aside get a copy.

**Test.** `test_a_change_after_a_checkpoint_holds_in_the_folder_that_goes_on` in `tests/client/test_going_on.py`.
