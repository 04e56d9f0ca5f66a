# On a cluster, a compressed log from the top of a gang's file reached the node's log compressed

- **Found by** an independent test of gangs.
- **It showed** as binary data in `lockstep logs`.
- **Cause.** The log's descriptor was pointed at the standard output, below the compressor.
- **Fix.** The compressed file's `write` goes there instead.
- **Test.** `test_a_cluster_prints_a_log_opened_while_loading` in `tests/gang/test_files_of_ranks.py`.
