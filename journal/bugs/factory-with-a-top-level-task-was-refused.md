# A factory was refused if its script had a task at its top

**Found by** an independent test of the clients.

**How it showed.** The task was said to have changed since the import. So was a cached function.

**Cause.** Both pickle by their parts in a script, and by their names in its import.

**Fix.** `Reach` digests both by their names.

**Test.** `test_a_script_may_have_tasks_and_caches_at_its_top` in `tests/bundle/test_captured_once.py`.
