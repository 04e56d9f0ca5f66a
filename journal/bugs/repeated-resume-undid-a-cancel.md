# A repeated resume undid a later cancel

**Found by** an independent test of orders.

**How it showed.** A resume took effect, and its answer was lost in a cut. Someone cancelled the run. After the heal the client asked again, and the run went on.

**Cause.** Nothing told a repeat from a new order, so it got a new version. The same held for a pause or a cancel.

**Fix.** Each such order has a random ticket. The record keeps the last eight with their versions, so any leader knows a repeat. It refuses one if the opposite order has come since, or for a resume if the run has failed since.

**Rejected.** A condition on the versions that the client has seen would refuse new orders after a restore of the ledger. To answer a late repeat with success would let `checkpoint` take a running run for a paused one.

**Tests.** `tests/simulation/test_repeated_orders.py`, and `test_a_repeated_resume_undoes_no_cancel` in `tests/client/test_overlapping_orders.py`.

**Still open.** A drain has no ticket, which would need a new format of every node's register. `test_a_repeated_drain_undoes_no_later_undo` there is expected to fail.
