# `checkpoint` confirmed a damaged folder

**Found by** a model tester of the clients.

**How it showed.** It said that it wrote a step, and left the damaged one in place. The tester of the operator's tools found it too, as checkpoint-confirms-damaged-folder.

**Cause.** An existing checkpoint was judged by its head alone, which had no checksum.

**Fix.** Every byte of it is read. A damaged one is renamed once its replacement is whole, and blocks no other. `checkpoint.json` has a `checksum`, which earlier ones may lack.

**Test.** `test_a_damaged_checkpoint_is_written_again` in `tests/client/test_fetching_truly.py`.
