# With `astropy.units`, a script was another program at each start

- **Found by** an independent test of the fixes.
- **It showed** as "another version of this program" for a finished run.
- **Cause.** The unit `RC` is named like a table of settings, and caches a hash that differs in each process.
- **Fix.** `_hash` belongs to a process, as a cache does.
- **In the end,** [no library is searched for settings](../library-settings.md). `tests/bundle/test_hidden_settings.py` has these cases.
