# A `total` lost atoms at the longest `reach`

- **Found by** a model tester of `md`.
- **It showed** as a count of 1,687 of 4,000 atoms.
- **Cause.** An axis of four cells was left to its first cell, which does not hear from the third.
- **Fix.** An axis of four cells or more is always cut.
- **Test.** `tests/apps/analysis/test_surroundings.py`.
