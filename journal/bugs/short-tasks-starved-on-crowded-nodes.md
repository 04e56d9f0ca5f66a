# Short tasks got almost no time on a node with more runs than cores

- **Found by** a model tester of the core.
- **It showed** as a run with 1 to 4% of a core, where its share was half, beside another user's tasks of 1 to 12 s.
- **Cause.** The grant passes such a node's cores round the runs, but a task keeps its core until it ends. So each run got about a task in turn, whatever its length.
- **Fix.** The core table charges each run for the time that it has held a core. A run that is ahead of its share starts no task while runs of much shorter tasks that are further behind have work. Nothing is suspended, and nodes with a core for each run are not affected.
- **Cost.** The run of long tasks is held to its share, and waits for up to 30 s between two tasks. A core may idle for 0.25 s between two of the short tasks.
- **Tried in vain.** Suspending the long tasks early stopped other runs for longer than a heal may take.
- **Open.** A run with halos between several such nodes needs them all at once. In the simulation it now has 0.07 to 0.42 cores, where it had 0.01 to 0.03 and its share is about 0.7.
- **Test.** `test_runs_that_must_share_one_core_take_turns_beside_tasks_of_some_seconds` in `tests/sharing/test_turns.py`.
