# A killed sweep went on with its old code

**Found by** an independent test of the clients.

**How it showed.** Repeated with a mended file, it said that all had finished. Members that it did not name computed on too.

**Cause.** The ledger had the runs as running, and each member was judged by a status from the sweep's start.

**Fix.** A local cluster cancels what was left running as soon as its nodes are up. Each member's status is read once its program is packed.

**Test.** `test_the_runs_of_a_killed_sweep_wait_for_their_turn` in `tests/client/test_going_on.py`.
