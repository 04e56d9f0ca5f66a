# The simulation expected a healed node to work for a run that was bound to fail

- **Found by** the simulation (`--gangs --healing`, seed 940064).
- **It showed** as a miss of P5 on an idle node. Its only run had lost both copies of a piece before the heal, and failed 1 s after it.
- **Cause.** The test. It leaves out runs that are bound to fail, but knew only planted flaws and lost programs. It then expected the node to work for another run, which had no use for it.
- **Fix.** A run counts as bound to fail if its last copies were destroyed before the heal, and it does fail for that. The node is excused only if it had no other run. The checker is unchanged.
- **Ruled out.** Giving the node to the other run would start that gang twice more, for nobody's gain.
- **Test.** `test_a_healed_node_is_not_awaited_for_a_run_that_was_bound_to_fail` in `tests/simulation/test_gangs.py`. It is a scripted story, since later fixes shifted the seed so that it loses no copy.
