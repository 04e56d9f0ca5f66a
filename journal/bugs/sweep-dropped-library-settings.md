# A sweep dropped the script's settings of libraries

**Found by** an independent test of the clients.

**How it showed.** Its members printed with NumPy's default precision.

**Cause.** Each member's factory was captured later, in a thread of the pool.

**Fix.** The factory is captured once, in the caller's thread. A member's values are joined to that pickle without opening it.

Capturing all members at the start would keep up to 10,000 pickles. Values in the manifest would be ignored by an older node, in silence.

**Test.** `test_values_and_libraries_settings_arrive_as_they_are` in `tests/client/test_what_a_sweep_runs.py`.
