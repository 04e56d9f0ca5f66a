# A longer history replaced the ledger's in silence

- **It showed** in the simulation. A run went on from a backup after its keepers were given up. They returned with a longer history while the other nodes were off or emptied,
  and the run went on, or was finished, with other results than its readers had seen.
- **Cause.** The leader took the longer record, and left it to the shorter history's nodes to refuse that. It thereby threw away its own proof of the fork.
- **Fix.** It compares the two records in both directions, and stops the run.
- **Test.** `test_a_run_stops_when_its_old_keepers_bring_a_longer_history`. Four of its six cases failed. The two with all nodes up passed.
