# A sweep gave other values than it was given

**Found by** an independent test of the clients.

**How it showed.** Keys became texts, and arrays and tuples became lists.

**Cause.** The values went through JSON.

**Fix.** `bundle/parameters.py` names the kinds that JSON lacks, in `sweep.json` and in the manifest. A named tuple arrives as the equal tuple. A member of an enum is refused, since its number would fail `is` in silence. Members keep the names of their folders.

**Test.** `test_values_and_libraries_settings_arrive_as_they_are` in `tests/client/test_what_a_sweep_runs.py`.

**Cost.** `sweep.json` has format 2. A member that 0.8.0 has finished with such values is refused as another version: it did compute with other values. To accept its results, give the lists that it got.
