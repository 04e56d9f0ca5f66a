# A leader's own stall counted as a cut of all nodes

- **Found by** a review of the design, and shown on real processes by an independent test of the limits.
- **It showed** as a gang that lent no core for 30 s, after the controllers had stood still for 0.8 s.
- **Cause.** The leader excused its own stall in a node's silence, but not in the gap between two reports.
- **Fix.** It takes its stalls off that gap too.
- **Test.** `test_a_leader_that_was_held_up_takes_that_for_no_node_s_cut` in `tests/simulation/test_safe_to_switch_off.py`.
