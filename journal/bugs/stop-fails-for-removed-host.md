# Every stop failed for a host that had left the file

- **Found by** a model tester of the operator's tools.
- **It showed** as "could not stop n3" for ever.
- **Cause.** The launch record kept every former host as running.
- **Fix.** It notes which were stopped, and a former host that does not answer is only a warning.
- **Test.** `test_a_host_that_has_left_neither_fails_a_stop_nor_loses_another_clusters_data` in `tests/cluster/test_changing_clusters.py`.
