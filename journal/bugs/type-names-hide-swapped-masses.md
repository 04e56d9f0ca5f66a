# `type_names` hid swapped masses

- **Found by** a model tester of `md`.
- **It showed** as Ni3Cu that ran as Cu3Ni.
- **Cause.** The input's masses were checked only without `type_names`, and rounded ones were not recognised.
- **Fix.** They are always checked in a new run, also when rounded. A run that has begun goes on.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
