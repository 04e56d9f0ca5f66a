# A queued run that could never fit kept every sick node in service

**Found by** an independent test of shared clusters.

**How it showed.** Beside such a run, a node with a slow disk was not set aside, and another user's run fell to a tenth of its speed.

**Cause.** No node is set aside whose memory some run needs, and that counted runs which all nodes together cannot hold.

**Fix.** A queued run counts only if the nodes in service would suffice for it.

**Test.** `test_a_queued_run_that_cannot_fit_keeps_no_sick_node_in_service` in `tests/sharing/test_withheld_cores.py`.
