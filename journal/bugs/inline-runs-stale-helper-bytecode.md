# A module that was rewritten within a second was run in its old version

- **Found by** a model tester of the clients.
- **It showed** as the rates 1, 2, 2, 4, 4, 4, 7, 7, 7 from `run_inline`, in a sweep that wrote 1 to 9 into a module.
- **Cause.** Python trusts cached bytecode by whole seconds and size. Only the program's own file was kept from that cache.
- **Fix.** Wherever a program is loaded from the user's folders, the user's modules are compiled from their source (`bundle/reloading.py`). That costs their compilation at each load.
- **Test.** `tests/bundle/test_modules_read_afresh.py`.
