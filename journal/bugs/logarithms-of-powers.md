# `floor(np.log10(1000))` was 2 in users' functions

- **Found by** a model tester of `md`.
- **It showed** as a wrong decade.
- **Cause.** The portable logarithms divide by that of the base.
- **Fix.** Powers of the base give whole numbers, and a power of 0.5 is the square root.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
