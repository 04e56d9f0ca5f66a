# The check's import of a module repeats what compiled code writes

- **Found by** a model tester of the fixes to the check of a program's modules.
- **It shows** as a second row in the user's database, if a module opens it by a `file:` URI and adds a row when it is imported. No data of a run is harmed.
- **Cause.** The child diverts only what Python's own functions open, and SQLite's plain paths. By the code, a library such as h5py gets past it too.
- **Fix.** The child imports a temporary copy of the modules, in a copy's working directory, as a node does. So no relative path, and none made from `__file__`, reaches the user's files.
  Landlock keeps it and its children from writing anywhere else. Only under Landlock does a further import run in the user's folder, to excuse values that describe that folder.
  SQLite gets a copy for a URI too, with its write-ahead log.
- **Cost.** One more import if a value differs in the copy, and Numba compiles without its cache. A module whose compiled code must write to an absolute path is checked only for what the script assigns.
  Without Landlock such a write is repeated, as each node that sees the path repeats it, and a value that depends on files which do not travel is refused.
- **Rejected.** A comparison on the nodes would refuse every value that describes a machine. A record of the first import misses the modules that were imported before Lockstep.
- **Test.** `test_the_check_repeats_no_write_of_compiled_code` and the two after it, in `tests/bundle/test_changed_modules.py`.
