# A put-back disk denied a result that a reader had seen

- **Found by** a tester's random restores in the simulation: only some nodes hear of the last commits, and then disks and the ledger go back. 3 of 1,500 seeds showed it.
- **It shows** if the ledger is restored, and both holders of a piece are emptied or put back. A keeper still had the results that readers had seen, and the run replaced them in silence, or failed without them.
- **Cause.** A new leader believes a restarted disk that lacks what follows from a stored result, since a power cut must not stop a random program. It believed that of the snapshot too.
- **Fix.** A result is made only once its snapshot is on two disks, so no power cut leaves it without. A missing piece proves a loss, and the results are then kept or compared, as after a lost ledger.
- **Tried.** Counting a piece whose holder was given up stopped a run that `test_adoption.py` expects to go on. The operator has accepted the loss of those very steps.
- **Later.** If no copy of the result was left, or only its carried state was missing, the disks still looked as they do after a power cut. [Seals](../sealing-results.md) tell the two apart.
- **Also.** When a node brought back a finished run's record, the leader kept the reports of the steps that it leapt over. Only the simulation's check of its memory noticed.
- **Tests.** `test_a_result_whose_snapshot_is_gone_shows_that_disks_were_put_back` in `tests/simulation/test_kept_results.py`, and the next two.
