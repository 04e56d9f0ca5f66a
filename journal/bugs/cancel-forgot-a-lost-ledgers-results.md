# A cancel after the loss of the ledger forgot results that readers had seen

**Found by** an independent test of the clients, on real processes.

**How it showed.** Only one keeper had heard of the last result. It died, and the ledger was restored or lost. The user cancelled the run before it had published that result again.
`fetch` then succeeded without the result. After a lost ledger, a `resume` could publish another in its place, without a word.

**Causes.**

- The doubt about results that a silent holder may know held only for active runs. So did the doubt until the search for a lost ledger's results.
- A stopped run replaced its silent keeper before that search. The search then saw two keepers that had been up all along, and concluded that no reader had seen more. A `resume` with a program replaced it too.

**Fix.** The first doubt holds in any phase, and the second also after a cancel. No keeper is replaced until the search has ended or has met a loss.

**Cost.** A new leader cannot tell a backup from an ordinary failover. So if a holder dies with the leader, and the run is cancelled before its stored results are published, `fetch` names that holder and fails until it is back or given up, or the run is resumed.

**A regression of the fix.** An independent test found that the doubt came back under each later leader, even if the holder had returned meanwhile, since only a new result cleared `unheard`. A stopped or queued run now drops a holder from it once that was heard or given up. The test after the one below shows it.

**Left as it is.** `steer` of such a cancelled run is accepted for a step that a reader has seen. The run stops with two histories if the holder returns.
By the code, a run that has failed shows no doubt in the seconds before the search, nor about results after the step in which it failed. Neither was tried.

**Test.** `test_nor_after_a_cancel` in `tests/simulation/test_backups.py`.
