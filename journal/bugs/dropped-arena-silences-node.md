# Dropping a large arena got its node evicted

- **Found by** a model tester of the core, and traced by a model fixer.
- **It showed** as an eviction 2.7 s after a run was cancelled.
- **Cause.** The agent returned the arena's pages on its own thread, which takes 0.4 s for each GB. Trimming did the same.
- **Fix.** Above 256 MiB, another thread does it. The next attempt may begin while that memory is still being freed.
- **Test.** `test_another_thread_returns_the_pages` in `tests/board/test_returning_pages.py`.
