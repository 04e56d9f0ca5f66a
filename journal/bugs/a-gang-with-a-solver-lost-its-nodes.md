# A gang whose ranks use a solver was moved to one node

**Found by** an independent test of the sizing of gangs, before any release had the fault.

**How it showed.** Each of four ranks handed its work to a child process. The gang went from four nodes to one, and needed 20 steps to get back. Sixteen steps took 39 s in place of 24.

**Cause.** The leader took all of a turn that the ranks' own CPU time did not explain for waits on the network.

**Fix.** Nodes report for how long the ranks had cores and were not seen to wait for each other. For a gang that gives no estimates, that counts as work. Ranks that block on sockets of their own therefore seem busy, and only a trial takes nodes from them.

**Test.** `test_ranks_that_leave_their_work_to_a_solver_keep_their_nodes` in `tests/simulation/test_gang_sizes.py`.
