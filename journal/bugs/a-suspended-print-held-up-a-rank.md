# A task that was suspended while it printed held up a rank for ever

- **Found by** a model auditor, from reading which locks tasks and ranks share.
- **It showed** as a step that never ended, in any gang whose ranks wait, if both they and the analysis print.
- **Cause.** A node's workers print under one lock. A guest could be suspended with it, and a rank that sleeps on a lock lends its core to nobody.
- **Fix.** A print blocks the gate's signal, so the task is suspended just after it.
- **Test.** `tests/gang/test_gates.py`.
