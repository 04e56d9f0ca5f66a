# A run of wide tasks got 8 of 256 cores

**Found by** an independent test of shared clusters.

**How it showed.** It had joined a busy cluster, where its share was 128.

**Cause.** Demand was measured by the cores that tasks hold, and a wide task holds only what it was granted.

**Fix.** A wide task that runs or is ready counts as a node's cores.

**Test.** `test_a_run_of_wide_tasks_gets_its_share_of_a_busy_cluster` in `tests/sharing/test_withheld_cores.py`.

At first it looked after 150 s, which a later change to returning nodes missed by seconds. The run's demand and claim were right from its start, and it only waited for the other run's documented hand-over of four steps. The test now counts those steps.
