# A package named in `import_module` was not checked

- **Found by** a model tester of researchers' programs.
- **It showed** as `ModuleNotFoundError` in step 2.
- **Cause.** Any text in such a function counted as a possible module, and none as a certain one.
- **Fix.** A constant that is the whole argument of the call is certain. It costs nothing.
- **Test.** `test_a_package_that_is_imported_by_its_name_is_required` in `tests/bundle/test_same_program_everywhere.py`.
