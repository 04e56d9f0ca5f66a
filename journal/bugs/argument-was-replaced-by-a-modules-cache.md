# A factory's argument was replaced by a module's fresh cache

**Found by** an independent test of the fixes.

**How it showed.** A table from a cache in `__per_process__` arrived as the default's table. No release had this.

**Cause.** [Shared objects](factorys-setting-went-to-a-copy.md) were also looked up in variables that are not compared.

**Fix.** There, the module's object is taken only if it has the copy's contents, or the script has imported the variable by its name. A variable that an inline run's tasks have filled always needs the same contents.

**Test.** `test_a_value_from_a_modules_cache_keeps_its_contents` in `tests/bundle/test_captured_once.py`.
