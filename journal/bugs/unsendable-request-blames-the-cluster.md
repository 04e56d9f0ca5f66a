# A request that could not be sent blamed the cluster

**Found by** a model tester of the clients.

**How it showed.** `submit(nodes_max=np.int64(2))` waited 20 s and said that no controller led.

**Cause.** Requests were encoded in the threads that race for a leader, and a controller drops a link whose request it cannot read.

**Fix.** A request is encoded and decoded once before the race, and `submit` takes any whole number.

**Test.** `test_a_request_that_cannot_be_sent_is_not_blamed_on_the_cluster` in `tests/client/test_fetching_truly.py`.
