# What a script set on a module's function, or in a `ContextVar`, was dropped

- **Found by** a model tester of the clients.
- **It showed** as 5 inline and 1 from the nodes, after `model.force.k = 5`, `model.SCALE.set(5)` or a registration with `singledispatch` or `singledispatchmethod`.
- **Cause.** The check of a program's modules compared only a function's code and defaults, and skipped what cannot be pickled.
- **Fix.** It compares those three too, and so refuses the program. An attribute counts only if the script assigns it, since a function may count its calls in one. It costs a refusal for a registration that no task needs.
- **Test.** `test_so_does_what_is_set_on_a_function_or_in_a_context` in `tests/bundle/test_changed_modules.py`.
