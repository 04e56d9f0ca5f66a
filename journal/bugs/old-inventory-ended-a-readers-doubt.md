# A keeper's old inventory let the first reader after a restore miss a result

**Found by** an independent test of the clients, on real processes.

**How it showed.** Only one keeper had heard of the last result, and could not reach the controllers. The ledger was put back. A `fetch` in the new leader's first 2.5 s succeeded without that result.

**Cause.** A node repeats to each new leader the inventory from which its attempt began. That lists none of the attempt's results, and was taken for the keeper's answer.

**Fix.** Only an inventory of a later generation than the attempt counts.

**Still open.** If the run is cancelled in those seconds and the leader changes again, the next leader has no doubt, since only the first knew that the run was active. An unsettled record could say as much. That was not tried, for lack of time.

**Test.** `test_a_keeper_s_inventory_from_before_the_attempt_ends_no_doubt` in `tests/simulation/test_backups.py`. The test after it is expected to fail.
