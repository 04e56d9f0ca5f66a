# Tables that a potential's file names were not found

- **Found by** a model tester of `md`.
- **It showed** as a refusal of `sw/angle/table` with its table beside the run file.
- **Cause.** Only the words of the commands were looked up as files.
- **Fix.** The tables are looked up, travel and are linked as those files are.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
