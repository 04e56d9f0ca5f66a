# The order of a killed command arrived after a later one

**Found by** an independent test of orders.

**How it showed.** A `cancel` hung in a cut, and was ended with SIGTERM. After the heal a `resume` succeeded, and seconds later the run was cancelled.

**Cause.** The kernel goes on sending what a closed socket holds. The client told it to drop that only as it gave up, which a killed process never does.

**Fix.** It says so before it sends, and takes that back once it has the answer.

**Test.** `test_so_is_that_of_a_client_that_is_killed` in `tests/client/test_late_requests.py`.
