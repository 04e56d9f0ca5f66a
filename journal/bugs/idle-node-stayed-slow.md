# A node that was slow once stayed slow while it was idle

**Found by** an independent test of shared clusters.

**How it showed.** A run stayed on a crowded node, beside an idle one that had been crowded before.

**Cause.** A node without a run never took the long probe that measures its share.

**Fix.** It does while it seems slow. A first fix missed that the run which has left still counts as active there.

**Test.** `test_an_idle_node_finds_out_that_it_is_no_longer_slow` in `tests/sharing/test_withheld_cores.py`.
