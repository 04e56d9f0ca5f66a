# A task's solver went on beside the next task

- **Found by** an independent test of the core.
- **It showed** as two solvers on one core after a worker's death, and as one under `timeout` that computed throughout another run's turn. Both break P4.
- **Cause.** Only the worker was killed, and only the run's process group was stopped. An orphan does not show whose it was.
- **Fix.** A stop goes to the whole tree. Each run and each worker marks its descendants by the limit on file locks, which Linux hands down and ignores (`linux/lineage.py`). The fork server adopts orphans from before the load on, and kills a dead worker's before its row is free. A sleeping shell kills the run's if the agent or the server dies.
- **Rejected.** A worker that adopts its orphans must reap them, and would take other children's statuses too. A variable in the environment does not show in a fork. A cgroup needs rights.
- **Cost.** One sleeping `sh` for each run on a node.
- **Test.** `tests/worker/test_process_trees.py`.
