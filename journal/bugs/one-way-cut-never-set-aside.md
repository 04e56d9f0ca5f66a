# A node behind a firewall forced a recovery every 4 s

**Found by** a model tester of the core.

**How it showed.** Other nodes could not connect to it. It was set aside, came back within a second, and broke the run again.

**Cause.** Only that node probed the link, in the direction that worked, and only to the agent's port.

**Fix.** Both ends probe, to both ports.

**Test.** `test_a_node_that_others_cannot_connect_to_stays_aside`.
