# A plain `resume` on a restored ledger brought back the old program

- **Found by** a model tester of the operator's tools, on real processes.
- **It showed** when a paused run had been given a new program and waited in the queue, the ledger was restored, and its user resumed it before its nodes were back. It went on with the backup's program. If it had run and stopped since the backup, the resume was dropped instead.
- **Cause.** Records are ordered by their count of orders, among other things. Both had one more than the backup, and the tie went to the new leader's generation.
- **Fix.** Every resume waits while silent nodes may know a later state, as one with another program did.
- **Considered.** Not counting such an order, which would let a second restore undo it.
- **Cost.** After a change of leader, a resume is refused while the run would have to wait for those nodes anyway.
- **Test.** `test_a_plain_resume_goes_on_with_the_program_that_came_after_the_backup` in `tests/simulation/test_backups.py`. It replaces a test which expected that resume to be dropped.
