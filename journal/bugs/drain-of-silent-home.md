# `drain` called silent nodes drained that had the only copies of results

**Found by** a model tester of the operator's tools.

**How it showed.** Two homes of a paused run were off. `drain` succeeded for each, and `--give-up` said that no step was at risk. The disks were wiped, and 32 results were gone.

**Cause.** Only the holders of the last snapshot counted as a risk.

**Fix.** A silent node is judged by the same rule as a draining one: it puts results and kept snapshots at risk until the nodes that replace it have them all. The same holds for a queued checkpoint, and for snapshots that are still being fetched. So `drain` of a silent node fails for some seconds longer than it strictly must.

**Test.** `tests/simulation/test_unstarted_runs.py`, the last two tests. On real processes: `tests/faults/test_older_results.py`.
