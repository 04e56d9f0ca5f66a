# An input beside a module was taken for a setting

**Found by** a new test of compiled code in a user's module.

**How it showed.** A `Program` object was refused with "changed since the import" if its module kept `input_file("data")` in a variable, and the file lay in the module's folder.

**Cause.** The comparison names an input by its real path, and then dropped the module's folder from that. In the child that checks the program, the module lies elsewhere.

**Fix.** An input's path stays whole.

**Test.** `test_compiled_code_of_the_users_own_is_a_library_too` in `tests/bundle/test_hidden_settings.py`.
