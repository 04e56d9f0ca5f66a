# A rank could not open `/dev/stderr`, and `> /dev/stdout` erased the log

**Found by** an independent test of gangs.

**Cause.** Its standard error was a socket, which Linux cannot open by name. Its standard output was the log's own file, which such an opening truncates.

**Fix.** Both are pipes, which the launcher passes on.

**Test.** `test_a_rank_can_open_its_standard_streams_by_name` in `tests/gang/test_files_of_ranks.py`.
