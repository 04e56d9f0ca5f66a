# A file named `meam` got the run refused

- **Found by** a model tester of `md`.
- **It showed** as a style that could not be split.
- **Cause.** A word that named a file did not count as a style.
- **Fix.** The names of the style and its parts always count.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
