# Inline runs that took turns ran each other's tasks

- **Found by** a model tester of the clients.
- **It showed** as wrong numbers from `zip(run_inline("a.py"), run_inline("b.py"))` under a debugger, or with a worker's environment.
- **Cause.** Both files were then loaded into the caller, under one module name. A call names its task, so it found that of the later load.
- **Fix.** An inline run takes its modules and tasks back before each step, if another file was loaded meanwhile. It costs one look through `sys.modules` for each step.
- **Test.** The last one in `tests/bundle/test_modules_read_afresh.py`.
