# A rank could not open `/dev/stderr`, and `> /dev/stdout` erased the log

**Found by** an independent test of gangs.

**Cause.** Its standard error was a socket, which Linux cannot open by name. Its standard output was the log's own file, which such an opening truncates.

**Fix.** Both are pipes, which the launcher passes on.

**Test.** `test_a_rank_can_open_its_standard_streams_by_name` in `tests/gang/test_files_of_ranks.py`.

**Tasks had the same fault.** All of a run's processes now print into a pipe, which a thread of the agent copies into the log. A worker locks the pipe for each line, since a full pipe splits one of over 4 kB. The tests are in `tests/worker/test_prints.py`.
The fork server could not do the copying: it may have no thread, and would block itself while the program loads.

**Cost.** A pipe is [not quite a file](standard-output-is-no-file.md).
