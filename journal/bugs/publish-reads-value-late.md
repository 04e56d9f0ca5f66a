# `publish` wrote what a value held at the end of `analyse`

- **Found by** a model tester of researchers' programs.
- **It showed** as two equal entries from a dict that a loop had filled twice.
- **Cause.** It kept a reference, and pickled it later.
- **Fix.** A plain value becomes a block at the call, as for `save`. It costs one small task.
- **Test.** `test_a_plain_value_is_published_as_it_is_at_the_call` in `tests/model/test_published_values.py`.
