# The simulation's owner made a second run under the same id

**Found by** a sweep of new seeds: `--wrong-dates --seeds 4001920` ended with a confirmed change of `steps` missing.

**Cause.** It was the test's. A queued run was known neither to an emptied ledger nor to the machines that were on, so its owner submitted it again under the same id. The checker took orders to that second run for orders to the first. A real client draws a new id for each submission.

**Fix.** While the operator of `tests/simulation/ordering.py` gives orders, the owner submits nothing. The checker is unchanged.

**Test.** That seed.
