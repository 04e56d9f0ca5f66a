# An order that a restored ledger had confirmed was dropped

- **Found by** a model reader of an earlier fix, and by a model tester of the core.
- **It showed** when the ledger was restored and a run's nodes came up later than others. A `cancel` or `pause` of a run that the backup had as stopped succeeded, and the run ran on. A `resume` with a corrected program or more steps succeeded, and the run went on with the old one.
- **Cause.** A node's later record replaces the backup's. Only a stop that had changed the record was repeated on it.
- **Fix.** While the leader has not confirmed a record, a stop that changes nothing and a resume get a number too, and are repeated. A failed run is never resumed that way, since that can give up results. A resume that changes the run cannot be repeated, because its checks were made against the old record. It is refused while silent nodes may know a later state, and so is the cancel that comes before it.
- **A failed attempt** let that cancel through, and had the client take it back with a resume. A tester showed that this resume was repeated too, and so restarted a run that its user had cancelled.
- **Found later** by the same tester: a resume that named the backup's own program passed as a plain one, and was repeated with a later program. A resume is now repeated only on the same spec, and one that names a program or policy always waits for the silent nodes.
- **Cost.** After a change of leader, such a resume needs all of the run's machines but one, or both holders of a piece. The run itself needed them before.
- **Test.** `tests/simulation/test_backups.py`, from `test_a_stop_holds_although_the_backup_showed_the_run_as_stopped_already` on.
- **Found later,** by a model tester of this fix: `resume --policy` made its new spec from the backup's record, waited for the nodes, and so put the old program back.
  It now waits before it reads the record. The test is `test_a_resume_takes_nothing_from_a_record_that_may_be_a_backup` in `tests/client/test_fetching_truly.py`.
