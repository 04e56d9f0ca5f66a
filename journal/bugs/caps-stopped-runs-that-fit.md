# A cap stopped, failed or kept waiting a run that fitted it

- **Found by** an independent test of the operator's tools, in five cases.
- **It showed** as a run that stayed queued on an idle cluster, one that stood still in a rolling upgrade, one that failed for memory after a power cut, healed nodes that never returned, and six cores under a cap of four.
- **Cause.** The cap's nodes were chosen before the share-out, knowing only the crews. Queued runs counted like running ones, a run that this leader had not measured needed no memory, and nodes on probation were added afterwards.
- **Fix.** The choice serves the running runs, or else the next one. It knows their healed nodes, `nodes_min` and the nodes that an unmeasured run had. A node on probation takes another's place. A run that no choice fits holds up no later one.
- **What the first fix missed,** by a second independent test: a small node counted twice, a resumed run passed for unmeasured and took all its old nodes, and a run too large in memory still held up later ones.
- **Cost.** A node that returns takes its partitions back, so the user has one node more during that handover.
- **Tests.** `tests/simulation/test_capped_runs.py`.
