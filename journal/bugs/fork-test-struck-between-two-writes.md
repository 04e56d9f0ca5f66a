# The test of two histories sometimes met an earlier, rightful stop

- **Found by** CI. `tests/faults/test_two_histories.py` failed with "result 3 was lost with the only machine that had it or the state after it".
- **Cause.** The test killed one holder of each piece at any moment. In 2 of 40 repeats, the kill fell between the writes of a result and of the carried state after it. A print in `maybe_seen` showed that both times: a stale ledger, one stored result, no seal, and no carried state.
- **The stop is right.** The ledger was restored, the other holders were given up, and those that answer have restarted. Their disks may have been put back, so [a missing seal proves nothing](../sealing-results.md), and a reader may have seen that result. The program is random, so P2 demands the stop.
- **Fix.** The test holds the analysis before it strikes, and keeps all its assertions. Whether the backup was older than the nodes' records was also left to chance, and now both cases run. 40 repeats pass on a crowded machine.
- **Not chosen:** to accept the stop and resume. That excuse would also hide a stop without cause. `tests/simulation/test_unheard_results.py` has the half-stored result.
