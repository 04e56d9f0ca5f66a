# Long lists overflowed the identity

- **Found by** a model tester of `md`.
- **It showed** as a refusal of a group of 1,500 ids.
- **Cause.** Each setting went into the identity as its whole text.
- **Fix.** One of over 256 characters goes in as a digest, unless the run began with the text.
- **Test.** `tests/apps/md/test_md_settings.py`.
