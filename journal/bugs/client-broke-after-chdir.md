# A `Cluster` from a relative access file broke after `os.chdir`

**Found by** an independent test of the clients.

**How it showed.** With a bare `FileNotFoundError`.

**Cause.** The path was opened again later.

**Fix.** It is made absolute when it is found.

**Test.** `test_a_cluster_outlasts_a_change_of_the_working_directory` in `tests/client/test_going_on.py`.
