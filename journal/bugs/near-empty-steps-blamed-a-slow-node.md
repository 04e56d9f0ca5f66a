# Near-empty steps were blamed on a slow node

- **Found by** CI, where `test_near_empty_steps_blame_no_node_that_is_slow` failed once. That did not repeat in 160 statuses on crowded CPUs.
- **Likely cause.** Once the slow node has shed its partition, its idleness counts as slowness. On a crowded machine such steps take over 50 ms, so the runtime's costs are no longer one cause, and each alone is smaller.
- **Fix.** No node counts as slow while the program's time is under a tenth of the runtime's.
- **Test.** The last of `tests/sharing/test_breakdown.py`.
