# Momenta were divided by other masses

- **Found by** a model tester of `md`.
- **It showed** as 79 Å/ps in place of 20.
- **Cause.** They were divided by the run's masses.
- **Fix.** They are divided by the file's, or by the standard weights that ASE leaves out.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
