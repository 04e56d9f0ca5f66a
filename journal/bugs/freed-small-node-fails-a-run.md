# A run was moved to a freed node with too little memory

- **Found by** a model tester who recorded several users' runs on unequal nodes.
- **It showed** when a third user's run ended. A healthy run left the node that it shared for the freed one, and failed there for lack of memory.
- **Cause.** Such a move counted only the run's stated snapshots, and not the blocks that it never saves.
- **Fix.** A run leaves a shared or slow node only for one with as much memory. The cost is that it may stay where it is while a smaller node idles.
- **A regression,** found by a tester of the fix: only the best idle node was tried, so a smaller one hid a roomy one. The nodes are now filtered first. Test: `test_a_small_idle_node_hides_no_roomy_one`.
- **Mended later.** A run that shrank, or was resumed, still took its nodes by its snapshots alone. Its [measured peak](../seating-by-memory.md) now counts too (`tests/sharing/test_memory_seats.py`).
- **Test.** `test_a_run_moves_to_a_freed_node_only_if_that_has_as_much_memory`.
