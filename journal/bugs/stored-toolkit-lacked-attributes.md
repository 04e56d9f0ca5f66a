# A `Program` object with the toolkit's analysis failed after an upgrade

- **Found by** an independent test of upgrades.
- **It showed** as an `AttributeError` in the first step of a run that 0.9.1 had paused.
- **Cause.** Its bundle pickles the toolkit's objects. `System` and `Dump` had each gained an attribute without a default. A comparison of all the analysis's classes with those of 0.9.0 to 0.10.0 found no other that a bundle holds.
- **Fix.** Both have one now.
- **Test.** `tests/fixtures/test_stored_toolkit.py`, with a stored analysis of each release.
