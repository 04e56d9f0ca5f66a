# The check's import of a module repeats what compiled code writes

- **Found by** a model tester of the fixes to the check of a program's modules.
- **It shows** as a second row in the user's database, if a module opens it by a `file:` URI and adds a row when it is imported. No data of a run is harmed.
- **Cause.** The child diverts only what Python's own functions open, and SQLite's plain paths. By the code, a library such as h5py gets past it too.
- **Open.** No fix has been tried. `test_the_check_repeats_no_write_of_compiled_code` in `tests/model/test_changed_modules.py` is expected to fail.
