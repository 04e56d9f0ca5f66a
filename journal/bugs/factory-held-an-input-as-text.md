# An input that a factory held as text neither travelled nor was refused

**Found by** an independent test of the clients.

**How it showed.** Its tasks read the user's own file.

**Cause.** Only objects had the check.

**Fix.** Both call `bundle.refuse_paths_as_text`, which now also finds the path within a longer text. A factory that names the file itself is not refused.

**Test.** `test_an_inputs_path_within_a_text_is_refused` in `tests/bundle/test_captured_once.py`.
