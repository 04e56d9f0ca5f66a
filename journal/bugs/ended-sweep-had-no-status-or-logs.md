# `status` and `logs` failed for the members of a sweep that had ended

**Found by** an independent test of the clients.

**How it showed.** Both waited 20 s for a controller.

**Cause.** Only the folder of `lockstep run` was known to have a cluster that ends with its command.

**Fix.** They ask `ownership.cluster_of`, and read the disks if nobody holds that cluster.

**Test.** `test_a_copy_of_a_local_sweep_is_a_sweep_of_its_own` in `tests/client/test_whose_folder.py`.
