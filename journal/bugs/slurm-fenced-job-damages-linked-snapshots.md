# A fenced job could cut a published snapshot in a linked folder

- **Found by** a model tester of the operator's tools.
- **It showed** when a frozen first host woke, and `snapshots/` was a link.
- **Cause.** A draft there has a fixed name, so the next job wrote to the file that the old one had open, and published it.
- **Fix.** Such a draft is always a new file.
- **Test.** `test_a_writer_that_was_fenced_off_cannot_reach_the_next_ones_draft` in `tests/client/test_linked_files.py`.
