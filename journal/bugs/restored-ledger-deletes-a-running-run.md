# A restored ledger let a running run be deleted

- **Found by** a model reader of an earlier fix.
- **It showed** in the simulation. The backup had the run as paused, and its nodes, which came up late, had it running. `delete` succeeded, and the nodes deleted the run with its later results.
- **Cause.** Only a stopped run may be deleted, and the leader checked that against a record that it had not confirmed.
- **Fix.** `delete` waits while silent nodes may know a later state of the run, as a `resume` with another program does.
- **Cost.** After a change of leader, `delete` needs all of the run's machines but one, or both holders of a piece. Otherwise it names the silent nodes, which can be started or given up.
- **Test.** `test_a_run_that_only_a_backup_shows_as_stopped_is_not_deleted` in `tests/simulation/test_backups.py`, and the next.
