# The minimizer swung between two states

- **Found by** a model tester of `md`.
- **It showed** as 5e12 and 2e12 eV in turn, for random Cu and Zr.
- **Cause.** A pair on a cliff of the table was thrown inwards by the longest move, and back by exactly the same.
- **Fix.** After an uphill move the longest move varies, so no such cycle closes. Halving it would lead back to the cliff.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
