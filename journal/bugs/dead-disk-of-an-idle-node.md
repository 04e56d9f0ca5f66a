# The dead disk of an idle node was never noticed

**Found by** an independent test of the stored data.

**How it showed.** The node stayed `up`, and finished runs kept one copy until the partner's loss took that.

**Cause.** The agent checked its disk only while a run was active, and looked only at how long the check took, not at its answer.

**Fix.** A node that knows any run checks its disk every 30 s, and reads the check's bytes back past the cache. A failed check sets it aside until one passes.

**Cost.** One small write and fsync every 30 s on an idle node.

**Test.** `test_the_failed_disk_of_an_idle_node_is_replaced` in `tests/simulation/test_disk_errors.py`.
