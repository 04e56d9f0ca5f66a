# A node whose loss cost no recovery dropped its program when it healed

**Found by** an independent test of the core, on real processes.

**How it showed.** After a second cut, during which it only ran shipped tasks, a node needed 42 to 46 s with a `warm_up` of 40 s.

**Cause.** A node kept its program only if the record that called it away had a new generation.

**Fix.** It also keeps it if it became away without first finishing its work, which a drained node does.

**Test.** `test_a_node_whose_loss_costs_no_recovery_keeps_its_program` in `tests/simulation/test_returning_in_time.py`.
