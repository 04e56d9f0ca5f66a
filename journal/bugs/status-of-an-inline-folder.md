# `status` looked for the cluster of an inline run

- **Found by** a model tester, by reading the code.
- **It showed** as an error about a cluster, for a folder that `run --inline` had written.
- **Cause.** Every folder that no local cluster had written was taken for a shared cluster's.
- **Fix.** It reads the folder, and says "finished" or "unfinished".
- **Test.** `test_status_reads_an_inline_folder_and_names_a_lost_snapshot`.
