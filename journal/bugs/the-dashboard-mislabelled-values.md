# The dashboard showed values without their steps, and other faults

**Found by** an independent test of the dashboard.

**How it showed.** A compared run's curve from another step lay under the caption "at step N". Steering one view hid all earlier images and values. A long value's step was cut off. After a fault the efficiency was 50% beside 41% of work. Infinity counted as NaN. A tooltip left the screen, a chart grew to 1,594 px, and a deleted run kept its place among the compared.

**Cause.** The page dropped the other run's steps, and the server cut the whole past at any change of views. The leader counts no core-seconds through a failover or a recovery, and the nodes do.

**Fix.** Each curve has its step, and only the values of a view that may be gone are dropped. The efficiency, and a cluster's `cores` in `summary.json`, go by the larger count. Two spikes within one stretch of a thinned plot still show as one. That stays open, since a plot of bounded size cannot hold every spike: `tests/dashboard/test_history.py` has its test, which is expected to fail.

**Cost.** None.

**Test.** `tests/dashboard/test_values_that_come_and_go.py` and `test_comparing_runs.py`.
