# A second change kept parts of the first

**Found by** an independent test of the clients.

**How it showed.** A new `show` kept the earlier conditions, and a new `colour` the earlier range, also in views. A change of one view after `views={}` brought all back.

**Cause.** Changes were summed key by key at any depth, before the analysis applied its own rules.

**Fix.** `step.steering` also has the single changes, which the analysis adds up by the rules of the manual.

**Test.** `test_so_is_one_after_several_changes` in `tests/client/test_steering.py`.

**Cost.** A stopped run with such changes goes on with their right meaning.
