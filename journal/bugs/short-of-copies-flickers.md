# A healthy run was called short of copies

- **Found by** a model tester of the core.
- **It showed** for moments in the status of a run with short steps.
- **Cause.** A home counted two passes in a row as a search in vain, although each had got all that was due.
- **Fix.** The report says whether the pass left a copy out. It costs nothing.
- **Test.** `tests/simulation/test_short_steps.py`.
