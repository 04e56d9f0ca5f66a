# A run waits for a dead machine, although its third machine has just returned

**Found by** a seed of the simulation. It is still open.

**How it shows.** One of three machines is cut off, and a run recovers on the other two. The cut heals. Before the run has a layout with the third machine, the leader dies, and so does one of the two.
Two machines are up, and the run waits until the dead one is started or given up.

**Cause.** The layout has voters on only two machines, either of which may go on with any other. A new leader's ledger may be a backup, so it must hear from both.

**Why no rule is free.** The two survivors give the same answers if the dead machine went on with a fourth machine and the ledger was then restored. A sound rule must forbid that history, and so must stop a run that goes on today.

**Tried,** in the commit "Let an absent third machine vote". In a cluster of three, the absent machine stayed a voter. That ended this wait, unless the third machine had restarted and so was no witness. About 2,000 seeds passed with it.
But after two of three machines had gone in turn, the last one then needed both given up before it published its saved steps or took a new machine. Two tests of `test_rules.py` show that loss, so it was taken back. The wait loses nothing, and the status names the remedy.

**Test.** `test_a_run_goes_on_if_a_machine_and_the_leader_die_just_as_the_third_machine_returns` in `tests/simulation/test_open_faults.py` is expected to fail.
