# Replacing the keys took a local cluster's runs away

**Found by** a model tester of the clients.

**How it showed.** After the manual's steps, `lockstep list` was empty.

**Cause.** A cluster on one machine keeps its nodes' data in the state folder, which the manual said to move away.

**Fix.** The manual says to move only `authority/` there. The data stays where it is, since moving it would break `--state` as the one folder of such a cluster. So moving the whole folder still takes the runs along.

**Test.** `test_a_cluster_on_one_machine_keeps_its_runs_when_its_keys_are_replaced` in `tests/client/test_fetching_truly.py`.
