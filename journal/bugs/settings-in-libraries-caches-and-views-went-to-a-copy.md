# A setting in a library's variable, a cached singleton or a view still went to a copy

**Found by** an independent test of the fixes.

**How it showed.** After `from ase.data import atomic_masses`, a notebook's factory set a mass that no task saw.

**Cause.** Only objects with a plain place in the user's own modules were shared.

**Fix.** A library's variable that the script has imported is shared, if a fresh import has the same contents. Whatever stays a copy of a module's object, such as a view or the result of a cached function, is watched: a factory or `warm_up` that changes it is refused.

**Test.** `test_a_setting_that_could_only_go_to_a_copy_is_refused` in `tests/bundle/test_captured_once.py`. The one before it has the library.
