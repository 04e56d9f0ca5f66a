# A script's program failed on the nodes if a spawned process submitted it

- **Found by** a model tester of the clients.
- **It showed** as `Can't get attribute 'simulate'` from a sweep with `multiprocessing`'s `spawn` or `forkserver`.
- **Cause.** The script's module is `__mp_main__` there, so its functions were pickled by their names.
- **Fix.** Both names count as a script's. It costs nothing.
- **Test.** `test_a_spawned_process_sends_its_script_by_value` in `tests/bundle/test_how_scripts_submit.py`.
