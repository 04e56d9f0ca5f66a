# A cancel or a recovery could leak a run's arena

- **Found by** a model tester of the data path.
- **It showed** as arenas that stayed open, with all their pages, until the node restarted.
- **Cause.** A graph that was still being posted closed a cycle through a `Blob`, which the collector was told to ignore.
- **Fix.** The collector sees blobs. That costs 16 bytes each, and a little collecting.
- **Test.** `test_a_board_that_is_dropped_while_a_graph_is_posted_is_freed` in `tests/board/test_board.py`.
