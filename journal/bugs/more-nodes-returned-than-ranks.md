# When more nodes returned than a gang has ranks, some never simulated

**Found by** an independent test of the core, on real processes.

**How it showed.** Two nodes returned to a gang of one rank. One of them had no simulation work within 75 s.

**Cause.** One recovery struck all candidates off `plan.owed`.

**Fix.** A node is owed until a step that it had a part in is saved. Such nodes take turns, and no wait is longer than all their turns leave.
If the turns add up to over 30 s, as three of 15 s do, only computing a step twice could keep P5. That stays open.

**Test.** `test_all_simulate_again_when_more_nodes_return_than_a_gang_has_ranks` in `tests/simulation/test_returning_in_time.py`, and `tests/simulation/test_open_faults.py` for the rest.

**Cost.** One recovery for each turn.
