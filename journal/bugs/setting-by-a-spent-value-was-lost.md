# A setting was lost if the script no longer held what had made it

**Found by** an independent test of [library settings](../library-settings.md). It was a known issue.

**How it showed.** With `jobs = [lambda: other.echo(2)]` at a script's top and `jobs.pop()()` in its main part, the nodes computed with the library's default.
Other ways were a deleted iterator, an array of objects, a default argument of the function that submits, and the program's own `warm_up` called through a list or a parameter.

**Cause.** The review followed only the values that variables had at the submission.

**Fix.** The child that checks the program [follows the values of a fresh import](../library-settings.md#values-that-are-gone), and the program is refused with the line and the variable.

**Test.** `test_so_is_what_a_variable_no_longer_holds` and the three after it, in `tests/bundle/test_hidden_settings.py`.
