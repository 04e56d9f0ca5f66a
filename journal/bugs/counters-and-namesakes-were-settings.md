# A library's counter, and the namesake of an attribute, were taken for settings

**Found by** a review of the fixes, and by a trial of the search on 22 libraries.

**How it showed.** The manifest had networkx's `argmap._argmap__count`. Any script with `self.name = ...` that used `scipy.sparse` or joblib had their variable `name`, which differs in each process. So the same script gave another version of its program each time.

**Cause.** A class that a setter names counted with all its attributes. An assignment counted for every module with a variable of that name.

**Fix.** An attribute that its class counts up is no setting. Nor is a text that a module's loop has left, or that differs between two fresh imports, unless the user's code spells it or assigns it through that module's name. A first version dropped any other text too, and an independent test lost a setting with `lib = other; lib.unit = text`. Comparing imports alone missed SciPy's, which they often agree on.

Runs of 0.9.0 have such values in their manifests, so a comparison with a stored run leaves them out too. A first version forgot that, and refused those runs.

**Test.** `test_a_counter_half_a_cache_and_a_namesake_are_no_settings` in `tests/bundle/test_no_setting_is_dropped.py`.
