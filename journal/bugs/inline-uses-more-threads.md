# `--inline` gave other digits than a cluster

- **Found by** a model tester of researchers' programs.
- **It showed** in the last digits of sums by BLAS, made while the file loaded or by a library that a task imported.
- **Cause.** Inline runs took a worker's hash seed, but not its limits on threads.
- **Fix.** One table holds the variables on which results can depend, for workers and inline runs alike. Loading a file inline now has one thread.
- **Test.** `test_a_file_loads_inline_with_a_workers_one_thread` in `tests/bundle/test_same_program_everywhere.py`.
