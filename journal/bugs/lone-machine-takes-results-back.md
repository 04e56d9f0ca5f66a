# Results that readers had seen were taken back

**Found by** the project's own tests, and a model tester of the core.

**How it showed.** The last machine published three results with one copy each, and lost its disk. The count of published steps went back, and an inexact analysis could go on only by replacing them. Meanwhile a new reader was told that they did not exist.

**Cause.** A recovery on one machine published every saved step.

**Fix.** It waits for a second machine, and `drain --give-up` is the order that releases the results. That holds back at most three, and a pause or a checkpoint waits with them. Where the count still goes back, after that order or the loss of the ledger, the status says that it is incomplete, and a reader does not take it for the end. A recovery still publishes a stored result whose snapshot is lost with the one copy that it finds, since the alternative is to lose that step for certain.

**Test.** `tests/simulation/test_last_machine.py`, and `test_the_disk_of_the_last_machine_takes_no_result_along` on real processes. The simulation's audit now allows a lone result only after a node was given up.
