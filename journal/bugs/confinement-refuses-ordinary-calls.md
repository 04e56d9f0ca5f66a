# Confinement refused shared values, `tmpfile` and the compiled adapter

- **Found by** an independent test of the operator's tools.
- **It showed** as `PermissionError` from `multiprocessing.Value`, NULL from `tmpfile`, and a demand for a compiler on the nodes.
- **Cause.** They use `/dev/shm`, `/tmp` and the account's `~/.cache`, whatever the run's own folders are.
- **Fix.** The preloaded library moves the files of `multiprocessing` into the run's folder in memory, also in a new Python that a task starts, and has a `tmpfile` that follows `TMPDIR`. The account's adapters are readable, and linked into the user's cache.
- **Test.** `test_only_the_listed_files_can_be_used` in `tests/cluster/test_confinement.py`.
