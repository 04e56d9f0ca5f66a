# A power cut emptied `values.csv` for good

**Found by** an independent test of storage.

**How it showed.** On XFS the table had 0 bytes after a power cut just after the run. The same command and `verify` exited with 0.

**Cause.** Its draft was renamed without an fsync, and a folder with a summary was never looked at again. `sweep.csv` and the names in `whole/` had the same flaw.

**Fix.** All three are durable. `run`, `fetch` and the last job compare the table with the lines and make it again, and `verify` reports it.

**Cost.** One more pass over the lines in each command.

**Test.** `test_the_same_command_makes_an_emptied_table_again` in `tests/client/test_whole_or_not.py`.
