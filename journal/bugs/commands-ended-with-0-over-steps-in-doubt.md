# Commands that copy results ended with 0 over steps in doubt

**Found by** a review of the known issues.

**How it showed.** `fetch` and `checkpoint` only warned. `export`, `render` and `movie` said nothing.

**Cause.** Only the commands that compute a run asked for the doubts.

**Fix.** Each writes all that it was asked for, and then fails if that is in doubt. A snapshot from before the first such step is sound.

`fetch --follow`, Python's `fetch` and `results(follow=False)`, and a Slurm job that ends with a checkpoint followed later.

**Test.** `tests/client/test_doubts_in_folders.py`.
