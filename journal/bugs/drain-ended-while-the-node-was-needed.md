# A drain ended while the quorum or a run still needed the node

- **Found by** an independent test of the operator's tools.
- **It showed** in two ways. Four of seven nodes were switched off as their drains returned, and no order could be confirmed any more. And a drain squeezed a run onto nodes that were too small, which failed it.
- **Cause.** A node counted as drained once no run had copies on it. The voters change a second or two later, and the share-out dropped a draining node whatever the memory.
- **Fix.** A node stays `draining` while it votes and others will. While the other nodes lack the memory for a running run's six snapshots, the draining ones that still work stay in service, and the drain says so. At first all did, and a second test found work back on a node that had been called drained.
- **Cost.** A drain takes up to 2 s longer. One that would only have slowed a run by its memory now waits too, until that run is paused or ends.
- **Left.** A new leader knows a run's memory only after a step, unless the program states it.
- **Tests.** The drains in `tests/simulation/test_safe_to_switch_off.py`.
