# The snapshots of an active run that waits were never checked

- **Found by** a model reader of the vault.
- **It showed** with real vaults: a rotten piece of a recovering or running run was not mended. Such a run can wait for days, for a silent machine, a controller or room on a disk, so both copies could rot.
- **Cause.** The daily pass took every active run for one that replaces its snapshots within seconds.
- **Fix.** It also reads those of an active run that has saved and published nothing for an hour, and the vault mends them as it does for a stopped run.
- **Cost.** One more read a day of such a run's snapshots.
- **Test.** `test_a_rotten_copy_of_a_run_that_is_stopped_or_waits_is_mended` in `tests/vault/test_vault_at_rest.py`.
