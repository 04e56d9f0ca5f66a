# A run from the time of two machines waited for either one for ever

- **Found by** a model tester of the operator's tools.
- **It showed** after a cluster had grown from two machines to four, and was restarted with one of the first two off. A paused run stayed in `recovering`, and `fetch` of a finished one failed.
- **Cause.** A layout on two machines has no arbiter, and a stopped run never got a new layout for that reason alone.
- **Fix.** The repair of a stopped run is also due when a third machine could vote. It costs one search of the disks for each such run.
- **Test.** `test_a_run_from_the_time_of_two_machines_needs_neither_once_there_are_more` in `tests/simulation/test_stopped_runs.py`.
