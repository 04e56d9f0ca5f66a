# A `Snapshot` gave another run's blocks

- **Found by** a model tester of the clients.
- **It showed** in a sweep that reused one folder, and kept each run's `read_snapshot`.
- **Cause.** The object holds only a path and offsets, and checked a piece against whatever file was there.
- **Fix.** It remembers the file's foot, which has the index's checksum, and refuses a file with another. It costs one small read for each piece.
- **Test.** `test_a_snapshot_gives_no_block_of_one_that_has_taken_its_place` in `tests/client/test_folders_at_rest.py`.
