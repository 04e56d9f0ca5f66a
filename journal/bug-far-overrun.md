# A write far past a shared array goes unnoticed

- **Found by** a model reader of the project's own records.
- **It showed** as a task that ends normally after it has written into the arena, where another block may lie.
- **Cause.** Only one row of known bytes lies behind an array from `lockstep.empty`.
- **Fix.** **Open.** Private memory for such arrays would only move the damage into the worker. A mapping of its own for each array, on whole pages and between pages without access, would stop it, and is not built.
- **Test.** `test_a_task_that_writes_far_past_the_end_of_its_array_is_named` in `tests/model/test_model_mistakes.py`, which is expected to fail.
