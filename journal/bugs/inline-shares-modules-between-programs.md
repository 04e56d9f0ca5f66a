# Under a debugger, a program got the modules of the one before

- **Found by** a model tester of the clients.
- **It showed** as the first program's numbers twice, from `run_inline` of two files that each import their own `params.py`.
- **Cause.** Under a tracer the file is loaded in the calling process, where the earlier program's modules and folder stayed.
- **Fix.** A load first drops the earlier program's modules and folder, and those of the user's modules that the new file imports. A caller that has imported one of those itself keeps its own copy, as it does without a debugger.
- **Test.** `tests/bundle/test_modules_read_afresh.py`.
