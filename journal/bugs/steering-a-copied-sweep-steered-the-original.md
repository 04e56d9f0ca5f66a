# `steer` on a copy of a local sweep changed the original

**Found by** an independent test of the clients.

**How it showed.** The command exited with 0, and the original published the new setting.

**Cause.** A member found its cluster by the absolute path of an access file.

**Fix.** `ownership.cluster_of` gives the cluster of the sweep in which the folder lies now. `steer`, `status`, `logs`, `costs`, `trace` and the dashboard use it.

**Test.** `test_a_copy_of_a_local_sweep_is_a_sweep_of_its_own` in `tests/client/test_whose_folder.py`.
