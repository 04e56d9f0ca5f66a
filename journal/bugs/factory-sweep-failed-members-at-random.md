# Members of a factory's sweep failed at random

**Found by** an independent test of the clients.

**How it showed.** With "AST constructor recursion depth mismatch", on Python 3.11.

**Cause.** Several threads parsed the user's modules at once.

**Fix.** The factory is [captured once](sweep-dropped-library-settings.md), so the pool's threads parse nothing.

**Test.** `test_values_and_libraries_settings_arrive_as_they_are` in `tests/client/test_what_a_sweep_runs.py`. It fails whenever a pool's thread captures.
