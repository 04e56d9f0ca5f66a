# An XYZ file with atomic numbers ran as one element

- **Found by** a model tester of the toolkit.
- **It showed** as NiAl that became nickel.
- **Cause.** The column `Z` was not known, so every atom was of type 1.
- **Fix.** It names the elements, unless the file has `species` too.
- **Test.** `tests/apps/analysis/test_toolkit.py`.
