# A run never had its turn on all its nodes at once

- **Found by** a model tester of the core.
- **It showed** when two other runs hung, each on one of its nodes. It made one halo round in 30 s.
- **Cause.** Each node took the turn from its own clock and its own list of runs.
- **Fix.** The leader puts runs that share no node into one group, and lets the groups come first in turn (`controller/core/sharing/rota.py`). The order of a grant's shares tells the node.
- **Cost.** Without a leader, nodes go by their own clocks again.
- **Test.** `test_a_run_has_its_turn_on_all_its_nodes_at_once`.
