# A write far past a shared array goes unnoticed

- **Found by** a model reader of the project's own records.
- **It showed** as a task that ends normally after it has written into the arena, where another block may lie.
- **Cause.** Only one row of known bytes lies behind an array from `lockstep.empty`.
- **Fix.** Each array has a mapping of its own, terabytes from any other. An access beside it faults, and a write then fails the task. Arrays of up to 256 KiB are private and are copied when they are returned; a larger one costs two system calls and its page faults. An inline `md` run of 11,000 atoms took 9 to 11 s before and after, with 0.6 s more in the kernel.
  A process has few mappings, so a task's small arrays beyond the first 256 are NumPy's own, and are not watched.
- **Test.** `test_no_write_beside_an_array_changes_another_block` and the one before it, in `tests/model/test_model_mistakes.py`.
