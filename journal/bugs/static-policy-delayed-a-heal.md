# Under `static:K`, the first result after a heal took up to 41 s

- **Found by** an independent test of P5, on real processes, with steps of 14 s.
- **Cause.** The recovery left one owner with two partitions, whose tasks ran in a row. The healed node often relieved another owner, and the policy ships nothing between owners.
- **Fix.** Under a policy that ships nothing, a node without partitions asks only the owners that have the most.
- **Tried in vain.** Letting owners trade during a heal passed in the simulation, and not on real processes. An owner stole a task just before its own became ready, or an idle one stole none.
- **Limit.** One node relieves one owner. If several have too many partitions, their step is longer until partitions move back.
- **Test.** `test_a_healed_node_relieves_the_fullest_owner_if_no_other_will` in `tests/simulation/test_long_tasks_and_heals.py`.
