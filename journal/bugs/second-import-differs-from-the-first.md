# The check's import of a module went otherwise than the user's own

- **Found by** a model tester of the fixes to the check of a program's modules.
- **It showed** in three ways. A module that makes a folder was not checked, so the nodes ignored a changed setting. One that asks `isatty` was refused. One that builds an SQLite file added its rows to the user's file again.
- **Cause.** The child found the folder there and raised, had pipes for streams, and wrote through compiled code.
- **Fix.** After such an error the child imports again and accepts folders that exist. Its streams answer `isatty` as the caller's do, and SQLite gets a copy. That costs a copy of each database that an import opens.
- **Later.** If a second import fails for another reason, the program is refused if its script assigns to that module. [Compiled code's writes](second-import-repeats-compiled-writes.md) have their own entry.
- **Also,** the padding of records and long doubles counted, and was excused only if it happened to vary. It no longer counts.
- **Test.** `test_so_it_does_a_database_that_an_import_makes_anew` and the two after it, in `tests/bundle/test_changed_modules.py`.
