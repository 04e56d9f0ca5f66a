# A resume accepted a changed table of a `force` function

- **Found by** a model tester of `md`.
- **It showed** as one folder with two potentials.
- **Cause.** The function was never called while opened files were noted.
- **Fix.** It is called for every pair of types at three distances while the run loads.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
