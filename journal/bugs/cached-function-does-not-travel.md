# A script's function under `functools.lru_cache` did not load on the nodes

- **Found by** a model tester of the clients.
- **It showed** as an `AttributeError` for the function's name, on a node.
- **Cause.** The cache's wrapper pickles by its name, and a node has no script in which to find it.
- **Fix.** A wrapper that cannot be imported travels as its function, and gets an empty cache.
- **Test.** `test_a_scripts_cached_function_travels` in `tests/bundle/test_what_a_program_carries.py`.
