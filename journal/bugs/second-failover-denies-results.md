# A second change of leader forgot results that only a silent machine had heard of

**Found by** a review of [the earlier fix](restored-ledger-denies-results.md).

**How it showed.** In the simulation: the ledger is put back, the only machine that heard of the last results is off, the run recovers, and the leader changes again. A new reader was then told that there were no more results.

**Cause.** The first leader learnt from the keepers' disks how far readers may have got, and kept that in memory. Its recovery deletes those results and drops the silent machine from the plan, so the next leader could not learn it again.

**Fix.** Every commit notes the last such result and the silent holders in the record (`unheard`, format 10), until that result is published.

**Rejected.** To publish the stored results as they are, as after a lost ledger, would publish results with one copy after an ordinary failover.

**Test.** `test_no_result_is_denied_of_which_only_a_silent_machine_has_heard` with two leaders, in `tests/simulation/test_backups.py`.
