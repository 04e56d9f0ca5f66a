# Short tasks got almost no time on a node with more runs than cores

- **Found by** a model tester of the core.
- **It showed** as a run with 1 to 4% of a core, where its share was half, beside another user's tasks of 1 to 12 s.
- **Cause.** The grant passes such a node's cores round the runs, but a task keeps its core until it ends. So each run got about a task in turn, whatever its length.
- **Fix.** The core table charges each run for the time that it has held a core. A run that is ahead of its share starts no task while runs of much shorter tasks that are further behind have work. Nothing is suspended, and nodes with a core for each run are not affected.
- **Cost.** The run of long tasks is held to its share, and waits for up to 30 s between two tasks. A core may idle for 0.25 s between two of the short tasks.
- **Tried in vain.** Suspending the long tasks early stopped other runs for longer than a heal may take.
- **With halos** between several such nodes, a run needs them all at once, and each node gave its core away while the run waited for another. Beside tasks of over 2 s, it now keeps its place for 30 s while its simulation waits. It makes 48 to 81 steps of its 80, where it made 13 to 49. The long tasks get half a core each, and cores idle meanwhile.
- **Test.** `test_runs_that_must_share_one_core_take_turns_beside_tasks_of_some_seconds` and the next in `tests/sharing/test_turns.py`.
