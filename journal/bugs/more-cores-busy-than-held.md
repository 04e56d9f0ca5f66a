# A status said "5 of 3 cores busy"

- **Found by** a model tester of the dashboard.
- **It showed** while a run handed cores to another user's.
- **Cause.** Running tasks were summed over every node's last report, and compared with the cores that are granted now.
- **Fix.** Only the run's present nodes count, and a core that a task still occupies counts as held.
- **Test.** `test_no_more_cores_are_busy_than_a_run_holds` in `tests/simulation/test_status_facts.py`.
