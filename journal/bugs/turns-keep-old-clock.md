# A node kept its turns out of phase after its clock was put right

- **Found by** a model tester of the core.
- **It showed** as 7 steps in 150 s beside hung runs, where 179 were possible.
- **Cause.** An agent read the time of day once, at its start, and took its turns from that.
- **Fix.** The leader [sets the turns](turns-out-of-phase.md), so no node's clock matters.
- **Test.** `test_a_run_has_its_turn_on_all_its_nodes_at_once`, whose simulated nodes have different clocks.
