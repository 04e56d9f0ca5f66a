# What an object's `warm_up` set went to a copy

**Found by** an independent test of the clients.

**How it showed.** The cluster used the default rate, and `run_inline` the one that was set.

**Cause.** As for [a factory](factorys-setting-went-to-a-copy.md).

**Fix.** The same. An object always shares, since it is refused if a module's contents differ.

**Test.** `test_what_it_sets_in_a_modules_objects_reaches_the_module` in `tests/bundle/test_captured_once.py`.
