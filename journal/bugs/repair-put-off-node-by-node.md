# Nodes that went in turn put off a stopped run's repair

- **Found by** a model reader of the controller.
- **It showed** in the simulation. While one of a run's nodes went every 3 s, a dead node's copies were not made again for over 30 s. The search for a cancelled run's saved steps waits on the same condition.
- **Cause.** The leader waited while any absent node had been away for under 5 s, so each one renewed the wait for all.
- **Fix.** The longest absence counts. A node that is away only for a moment can so lose its copies to another, if a second one has been gone for long.
- **Found later,** by a model fixer whose change shifted the simulation's timing. The test passed with one seed in twelve: a search began every 5 s, and the next node to come or go threw it away. A search that finds everything now stands. The test is unchanged, and passes with all twelve.
- **Test.** `test_nodes_that_restart_in_turn_do_not_put_off_the_copies_of_a_dead_one`.
