# A task's read-only folder was never removed

- **Found by** an independent test of the operator's tools.
- **It showed** as an `erase` that failed halfway, on hosts that do not run as root.
- **Cause.** `shutil.rmtree` stops at a folder without write permission.
- **Fix.** `folders.remove_tree` opens the folders first. It serves wherever tasks may have written.
- **Test.** `test_read_only_folders_are_removed` in `tests/cluster/test_confinement.py`.
