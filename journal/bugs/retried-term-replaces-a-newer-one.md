# A node's retry wrote an old term over a newer one

- **Found by** a model reader of the node.
- **It showed** in the simulation, when a disk failed across one change of leader and worked again at the next. After a restart the node remembered the earlier leader, and would have obeyed it.
- **Cause.** A failed write was repeated with the value that it had then. The set of deleted runs was repeated in the same way.
- **Fix.** A retry writes the newest value of its kind.
- **Cost.** None.
- **Test.** `test_a_term_that_is_written_again_does_not_replace_a_newer_one` in `tests/simulation/test_failing_disks.py`.
