# A run waits for a dead machine, although its third machine has just returned

**Found by** a seed of the simulation. It is still open.

**How it shows.** One of three machines is cut off, and a run recovers on the other two. The cut heals. Before the run has a layout with the third machine, the leader dies, and so does one of the two.
Two machines are up, and the run waits until the dead one is started or given up.

**Cause.** The layout has voters on only two machines, either of which may go on with any other. A new leader's ledger may be a backup, so it must hear from both.

**Not tried.** The absent machine could be named as the arbiter. That changes which quorums overlap, and a mistake there loses steps. The wait loses nothing, and the status names the remedy.

**Test.** `test_a_run_goes_on_if_a_machine_and_the_leader_die_just_as_the_third_machine_returns` in `tests/simulation/test_open_faults.py` is expected to fail.
