# A suspended run waited for a leader, and looked idle to one

- **Found by** a model tester, from reading. A model fixer reproduced both in the simulation.
- **It showed** as a run that stayed suspended for as long as no controller led, and as a node that reported no task of a suspended run. So the leader could take that node away with the task's work.
- **Cause.** The last grant's order of turns held for ever. A suspended task counted as neither running nor ready.
- **Fix.** After 30 s without a grant, a node takes its turns from its clock. A suspended task counts as ready.
- **Test.** `test_turns_go_on_without_a_leader` and `test_a_node_is_not_taken_from_a_run_while_its_task_is_suspended_there` in `tests/sharing/test_turns.py`.
