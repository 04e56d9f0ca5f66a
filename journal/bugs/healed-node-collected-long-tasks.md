# A healed node ran the long tasks of all others, one after the other

**Found by** an independent test of the core, on real processes.

**How it showed.** With one task of 13 s for each core, the node's first analysis ended 61 s after the heal.

**Cause.** Six things added up, each of which a trace of the simulation showed once the one before was mended:

1. The node left an offer with every owner, and each sent a task.
2. A recovery forgot how long tasks take, so owners took long ones back after a second, and ran them too.
3. An owner shipped a task just before its memo would have supplied the outputs.
4. The node's first tasks were compared again, which holds a step for as long as the task takes.
5. Tasks from before the recovery kept their cores, although nobody could use their outputs.
6. The last brief tasks of a result waited behind the next step's long ones.

**Fix.** A volunteer has one task of each program at a time. It takes its other offers back, returns a second task at once, and steals no more simulation until it has analysed. Predictions and comparisons outlast a recovery, and the memo goes first.
A task from before the recovery is ended if it has seconds left and its partition has gone. Until the first result after a recovery, no task of over 5 s begins for a later step.

**Test.** `test_a_healed_node_does_not_collect_the_long_tasks_of_all_others` in `tests/simulation/test_returning_in_time.py`. Of 48 simulated heals with one task of 7 to 13 s for each single core, the longest wait for work was within 30 s, and one result still took 32 s.

**Cost.** After a recovery, cores may idle for one analysis.
