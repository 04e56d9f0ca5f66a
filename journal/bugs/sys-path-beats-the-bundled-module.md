# A run imported the researcher's live module

- **Found by** a model tester of the clients.
- **It showed** as results of a module that was edited after the submit, under the old digest, with exit 0.
- **Cause.** The copy that travelled was found only because the program's folder came first in `sys.path`, which a program may change.
- **Fix.** On a node, a finder gives each module that travelled from the bundle, before `sys.path` is asked. It costs nothing.
- **Test.** `test_a_module_is_the_one_that_travelled_whatever_sys_path_says` in `tests/client/test_what_nodes_load.py`.
